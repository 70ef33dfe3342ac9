# B673: a file that was cut in the middle of a line is taken

- Status: mended
- Promises: P156, P169
- Tests: files/line_cut_before_its_unit.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs an ordinary fault.

Bom.csv ends with the column Unit, and is cut inside a quantity. Expected "the line ends before Unit". 500 g become 5 pieces, the later lines are gone, and DOOR passes. In a large file, up to a tenth can go so. Shown in 3 of 3 runs; the control passes.

## Cause

RowReader.java:67 sets `leastWidth` before the unit's column is found, and without the watched columns. Count them too.

## Fix

`LineShape` needs every column that is read or watched, and refuses a last line that breaks off. See [the decision](../accounting-for-lines.md).
