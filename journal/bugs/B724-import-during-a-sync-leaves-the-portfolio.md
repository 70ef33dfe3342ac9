# B724: a product that is imported during a sync leaves the portfolio

- Status: mended
- Promises: P177, P1
- Tests: writes/import_during_a_sync_leaves_the_portfolio.py

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

A sync of 600,000 rows has product.csv. WING, with the expired PIN, is imported meanwhile: "These go into product: WING". The sync removes that row, and the portfolio has no findings. In either serial order it stays. Shown in 3 of 3 runs; the control passes.

## Cause

Load.java:65 works out what to keep once. After a `StaleException` only the comparison is repeated. `outside`, `imported` and left-over units are rewritten there too. Repeat all of it.

## Fix

Every attempt merges afresh, from a fork of the upload, and is conditional on all that it read. See [one gate](../one-gate.md).
