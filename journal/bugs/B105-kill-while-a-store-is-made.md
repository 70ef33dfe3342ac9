# B105: one kill while a store is first made leaves it "corrupt"

- Status: mended
- Promises: P38
- Tests: DamageTest

## How it showed

After a kill between `CURRENT` and the first write-ahead log, a new peer stopped in `conflict`, and a killed `restore` could not be run again.

## Cause

The database was made in place, and RocksDB refuses one that has no log.

## Fix

A new database is made in `scratch/`, and comes in through `next` by one rename, as a checkpoint does.

## Test

`DamageTest.aCrashWhileAStoreIsFirstMadeLeavesNothingThatLooksDamaged` fails when the database is made in place. The case `versions/kill_while_a_store_is_made.py` passes.

## Cost

One more opening for each new store.

## Attempts to break it

A reviewer who did not write the fix ran the original case again on the merged code, and it passes. A sibling, in a store that has lost `CURRENT`, is [B124](B124-second-start-without-current-deletes-the-tables.md).
