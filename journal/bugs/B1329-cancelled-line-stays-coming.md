# B1329: a line that will never be valid makes its assembly a finding

- Status: open
- Promises: P153, P166
- Tests: writes/cancelled_line_stays_coming.py
- Kind: answer
- Symptom: A coming line still gives a finding after a sync with no `valid_from` has dropped it, or if it ends on the eve of its start.

## How it showed

An independent test of the clients found it at cc548139. One night's file has a line for a later day. The next has none, and its mapping no `valid_from`. From that day on, and for good, the assembly's "bill changed and has not been loaded since". A line that is cancelled by ending it on the eve of its start is noted as coming too.

## Cause

A sync replaces `coming_line` only if its mapping has `valid_from`, and `Validity.comingStart` ignores a line's end.
