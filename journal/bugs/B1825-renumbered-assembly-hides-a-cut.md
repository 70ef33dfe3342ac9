# B1825: a new number for an assembly hides a large cut in its bill

- Status: mended
- Promises: P210, P158
- Tests: audits/renumbered_assembly_hides_a_cut.py, SyncCommandTest

## How it showed

An independent test of the mends to the feeds found it at fae2f5a7. KIT becomes KIT-B, and the file ends inside a quantity, in line 3 of 16. `sync` exits with 0, and DOOR passes. If KIT keeps its number, the file is refused.

## Cause

`ShortBillCheck` counts only the lines of assemblies that stay in use. The old number has gone, and the new one loses nothing.

## Fix

A file that ends with no line break inside a new bill is refused, if a longer bill goes whole that night and may be its forerunner: it has one of the new bill's parts, or the new bill has only its unfinished line.
A whole file of that shape needs its last line ended. A cut at the end of a line is [B610](B610-export-cut-short.md).
