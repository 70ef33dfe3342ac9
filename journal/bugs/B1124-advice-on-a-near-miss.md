# B1124: the advice on a near miss under `skip` drops every other line

- Status: mended
- Promises: P157, P164
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at 76f00299. Under `skip { Type = N }`, a line of the type `0` is refused, with the advice to list it in `only`. Then every line of another type is left out, and the audit passes.

## Cause

`RowFilter` gave the same advice whether or not `only` named the column.

## Fix

Where `only` does not name the column, the advice says to list every value that is taken.
