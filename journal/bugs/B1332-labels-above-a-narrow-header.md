# B1332: a title of labels above two columns is refused

- Status: mended
- Promises: P154
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the clients found it at cc548139. `Report:,Item master` and `Date:,2027-01-05` stand above `id,Description`. The first "looks like a row". Release 0.2.0 takes the file.

## Cause

`Title` does not know a label by its colon.

## Fix

A line is a title if its first key ends with a colon, and no row's does.
