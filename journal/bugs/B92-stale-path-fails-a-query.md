# B92: a peer on a stale path fails queries that never reach it

Status: open

## How it showed

A peer that was no longer reached installed 15 long rules. Then 5 of 5 queries ended with `limit` for its neighbour. This breaks P22 of [the promises](../../docs/promise-list.md).

## Cause

In `Site`, a check's `MemoryLimitException` ends the whole site.

## Fix

None has been made. The next thing to try: catch it there, and give a check fuel of its own.

## Test

`acceptance/cases/run.py B92` runs `engine/stale_path_fails_a_query.py`, which CI expects to fail.
