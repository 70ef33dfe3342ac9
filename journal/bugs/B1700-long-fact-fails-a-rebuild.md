# B1700: a primary refuses an honest replica that holds a long fact

- Status: mended
- Promises: P4, P38
- Tests: ModelTest, caveats/long_fact_fails_a_rebuild.py

## How it showed

An independent test of the fix of B605 found it at fe93e1c4, with random writes. It needs plain use, and one lost disk.

Write one fact with a first column of 260 bytes, or a later one of 3,000. Empty the primary. Shown for each of 7 such facts; 7 shorter ones pass.

## Cause

`TableFiles.moveInto` ingests the long keys, but does not add their indexes to `Database.spacesWithLongKeys`. So the sum of the state that has arrived leaves those facts out.
By that reading, long facts that a host has added go unchecked too.

## Fix

The database looks for long keys again once the tables are in. Every transfer of `ModelTest` now compares what the check saw with what was sent.
