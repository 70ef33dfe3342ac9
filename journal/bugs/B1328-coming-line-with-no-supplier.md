# B1328: a sync is refused for a later day's line that has no supplier yet

- Status: mended
- Promises: P166
- Tests: ComingLinesTest

## How it showed

An independent test of the clients found it at cc548139. A line starts in 90 days, and its supplier is still to be chosen. Or a coming product's own line in an indented bill has none, as usual. The whole sync is refused with "supplier is blank". Release 0.2.0 takes both.

## Cause

The check `names` judges the rows of `coming_line`, where a bad name can only give a finding.

## Fix

Only a coming line's assembly is judged.
