# B1120: a stray quote on a line that is no row swallows the next row

- Status: mended
- Promises: P153, P157
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at 76f00299. A product's line has the name `"big door`, and the line below has `pin 1/2"`. `sync` exits with 0, the pin is lost, and the audit passes. A skipped text item, or a short line, does the same. Release 0.2.0 refuses all three.

## Cause

The mend of B671 asks that two of the joined lines read as rows. A product's line or a text item has no quantity, so it does not.

## Fix

A row is refused if two of its lines are whole, and either reads as a row. A line is whole if it has the row's number of fields, or is one that `ragged` or `skip` lets end early.
