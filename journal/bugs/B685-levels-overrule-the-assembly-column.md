# B685: levels overrule a line's own assembly

- Status: mended
- Promises: P157
- Tests: files/levels_overrule_the_assembly_column.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

An explosion is listed level by level, and each line names its parent. The mapping gives both `level` and `assembly`. HINGE's bolts are stored in FRAME, with no word. Shown in 3 of 3 runs; the control passes.

## Cause

SheetReader.java:117 overwrites the assembly that it has just read. Refuse when the two differ.

## Fix

A line that names another assembly than its product or its parent by level is refused. See [the decision](../accounting-for-lines.md).
