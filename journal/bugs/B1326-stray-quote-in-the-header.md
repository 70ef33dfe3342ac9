# B1326: a stray quote in the header swallows the rows below it

- Status: mended
- Promises: P153, P157
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the clients found it at cc548139. The header ends with `"Name`, and the first row with `pin 1/2"`. `sync` exits with 0, the expired pin is lost, and DOOR passes.

## Cause

Only the lines below the header are searched for swallowed rows.

## Fix

The header is searched like any other line.
