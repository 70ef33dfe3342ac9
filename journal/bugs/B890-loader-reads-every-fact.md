# B890: a loader's token reads every stored fact, and leaves no trace

- Status: open
- Promises: P107, P78, P92
- Tests: access/loader_reads_every_fact.py
- Kind: security
- Symptom: A loader's token reads every stored fact, and leaves no trace.

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

A loader sends `PUT /facts/price?dry_run=true` with no rows. `sample_removed` gives ten rows of that private relation. It sends those back, and gets the next ten. So it reads 300 of 300, with no new version and no entry in the disclosure log. Shown in 3 of 3 runs; the control passes. Only journal/safe-defaults.md hints at it.

## Cause

LoadReport.java:43 samples stored rows for any role. The refusals of DroppedRevocationCheck, QuantityCheck and ImportedLinesCheck quote them too. Fix: give a loader only counts and its own rows, and log what still shows.
