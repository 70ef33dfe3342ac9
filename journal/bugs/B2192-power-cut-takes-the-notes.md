# B2192: a power cut takes the notes of the last half minute's writes

- Status: mended
- Promises: P41, P123
- Tests: LostWritesTest

## How it showed

It was the second half of [B1571](B1571-two-snapshots-use-numbers-again.md). After a power cut, both data disks go back a little. The peer serves without acknowledged writes, and says nothing.

## Cause

Neither node synced its note in `reached/`.

## Fix

The replica [syncs its note](../two-bad-disks.md#syncing-the-note) before the write is acknowledged.
