# B1329: a line that will never be valid makes its assembly a finding

- Status: mended
- Promises: P153, P166
- Tests: ComingLinesTest

## How it showed

An independent test of the clients found it at cc548139. One night's file has a line for a later day. The next has none, and its mapping no `valid_from`. From that day on, and for good, the assembly's "bill changed and has not been loaded since". A line that is cancelled by ending it on the eve of its start is noted as coming too.

## Cause

A sync replaces `coming_line` only if its mapping has `valid_from`, and `Validity.comingStart` ignores a line's end.

## Fix

A sync of all bills that gives no coming lines removes the stored ones. A line is noted only if it is valid on its first day, or its end is a placeholder.
