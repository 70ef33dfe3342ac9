# B1320: an audit of a later day misses a sub-assembly's coming revision

- Status: mended
- Promises: P147, P166
- Tests: ComingLinesTest

## How it showed

An independent test of the clients found it at cc548139. An indented bill has HINGE until one day, and again from the next, then with an expired PIN. `portfolio-expiring`, and an audit of a later day, are complete with no finding. A PIN that comes under the present HINGE is told.

## Cause

Only the topmost coming line is noted. `bom` has that one already, and the lines below it are left out unseen.

## Fix

The lines inside a coming part are noted too, each with its first day, unless the part is another member's.
