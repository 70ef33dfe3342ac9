# B51: queries that wait for a dead member fill the heap

- Status: mended
- Promises: P49, P54
- Tests: EngineBoundsTest, engine/waiting_queries_fill_the_heap.py

## How it showed

One token asked queries that each called a dead member and 1,000 unknown names. A node with 512 MiB died after about 1,080 of them, with no 429. This breaks P49, P54 of [the promises](../../acceptance/promises.md).

## Cause

`MissingPeers`, about 400 kB for each query, is charged to nobody, and a query that waits has left admission.

## Fix

An attempt's `MissingPeers`, the list that a waiting query keeps, and each site's failures are charged to their accounts, by `Missing.memoryBytes`. A waiting query also pays 2 kB for itself.
A full node ends such queries like any others, beginning with the token that holds the most.

## Test

`EngineBoundsTest.aQueryThatWaitsForADeadPeerPaysForItsListOfMissingPeers`. Without the fix all 40 queries were waiting, on a node with room for fewer than 30.

## Cost

A query with very many missing peers can be ended for want of memory while it waits.

## Attempts to break it

A reviewer who did not write the fix reran the original case, which passed. A long list of missing peers also made some reports slow, which is under [B57](B57-one-frame-stalls-a-worker.md).
