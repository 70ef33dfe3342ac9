# B601: a pair that knows it has lost writes still answers `complete`

- Status: mended
- Promises: P1, P12, P14, P41
- Tests: LostWritesTest, BackupTest, caveats/known_loss_is_served_as_complete.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault (at both copies).

A revocation is acknowledged. One node starts on an old `data/`, the other on an empty one. Their status names the loss, yet a customer's audit exits with 0. Shown in 3 of 3 runs; the control passes. Admitted: runbook, journal/two-bad-disks.md.

## Cause

`Reached.allowsRestore` took two old disks of a pair that had never moved for an operator's restore.

## Fix

[One rule](../two-bad-disks.md): no epoch opens on a store that lacks a noted write until the owner signs. `allowsRestore` is gone. An unreadable note or record vouches for nothing. `TracesSimulation` damages or turns back every file by itself.
