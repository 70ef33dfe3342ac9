# B51: queries that wait for a dead member fill the heap

Status: open

## How it showed

One token asked queries that each called a dead member and 1,000 unknown names. A node with 512 MiB died after about 1,080 of them, with no 429. This breaks P49, P54 of [the promises](../../docs/promise-list.md).

## Cause

`MissingPeers`, about 400 kB for each query, is charged to nobody, and a query that waits has left admission.

## Fix

None has been made. The next thing to try: charge it to the query's account.

## Test

`acceptance/cases/run.py B51` runs `engine/waiting_queries_fill_the_heap.py`, which CI expects to fail.
