# B64: a query whose copy is moved away spins until its deadline

Status: open

## How it showed

The other copy could answer after 5 s. The query ended after 46 s, and called a healthy peer `unreachable`. This breaks P33, P36 of [the promises](../../docs/promise-list.md).

## Cause

`QueryCoordinator` retries on `ORIGIN_UNKNOWN`, even from its own node.

## Fix

None has been made. The next thing to try: end the query as when its origin has stopped.

## Test

`acceptance/cases/run.py B64` runs `operator/query_is_stranded_when_its_copy_moves.py`, which CI expects to fail.
