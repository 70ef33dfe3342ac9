# B920: a bill with a column of units needs memory for each part, so a large upload gets 413

- Status: mended
- Promises: P99, P118
- Tests: UnitsTest, stress/upload_with_units_needs_memory_for_each_part.py

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

On heaps of 256 MiB, `POST /files?mode=sync` saves a bill of 1.6 million parts. With a column `unit` that says `EA` in each line, it gets 413 and "split it", which a sync can't be. On 512 MiB, 3.2 million do so. Shown in 3 of 3 runs; the control passes.

## Cause

PartUnits.java:36 keeps and charges 64 bytes for each distinct part. `IndentedBills.finished` does so for each assembly. `UnitCheck` already finds such conflicts by an external sort; leave them to it.

## Fix

`PartUnits` is deleted. Each line carries its own unit to its section, and `UnitCheck` finds a part with two units by an external sort. So `--skip-check quantities` now lets such a file in, as the manual says, and the part then has no total.
Under `repeated = one`, a stored line that comes again both with its unit and as pieces is refused as a repeat, and the message does not name the units.

The memory for an indented bill's assemblies is [B1391](B1391-indented-bill-needs-memory-for-each-assembly.md).
