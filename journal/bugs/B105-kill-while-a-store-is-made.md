# B105: one kill while a store is first made leaves it "corrupt"

Status: open

## How it showed

A new peer then stopped in `conflict`, and a killed `restore` could not be run again. Nothing was lost. This breaks P38 of [the promises](../../docs/promise-list.md).

## Cause

`Database` makes the store in place, and RocksDB refuses one that has `CURRENT` but no log.

## Fix

None has been made. The next thing to try: make it in `scratch/`, and bring it in as a checkpoint is.

## Test

`acceptance/cases/run.py B105` runs `versions/kill_while_a_store_is_made.py`, which CI expects to fail.
