# B920: a bill with a column of units needs memory for each part, so a large upload gets 413

- Status: open
- Promises: P99, P118
- Tests: stress/upload_with_units_needs_memory_for_each_part.py
- Kind: operations
- Symptom: A bill with a column of units needs memory for each part, so a large upload gets 413.

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

On heaps of 256 MiB, `POST /files?mode=sync` saves a bill of 1.6 million parts. With a column `unit` that says `EA` in each line, it gets 413 and "split it", which a sync can't be. On 512 MiB, 3.2 million do so. Shown in 3 of 3 runs; the control passes.

## Cause

PartUnits.java:36 keeps and charges 64 bytes for each distinct part. `IndentedBills.finished` does so for each assembly. `UnitCheck` already finds such conflicts by an external sort; leave them to it.
