# B671: two ditto marks swallow the lines between them

- Status: mended
- Promises: P156, P157
- Tests: files/stray_quotes_swallow_lines.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

A column of notes has `"` on two lines, with an empty line somewhere between them. Three of five lines are lost, with the expired PIN. Nothing is said, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

CsvFile.java:194 needs exactly one full row of separators for each LF. Suspect a field if any line inside it, whatever its ending, has about a row's separators.

## Fix

The lines of a quoted field are read as rows. If two of them could be rows, the file is refused. See [the decision](../accounting-for-lines.md).
