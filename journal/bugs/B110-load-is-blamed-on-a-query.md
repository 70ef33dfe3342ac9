# B110: load is blamed on a query, as `deadline` or `limit`

Status: open

## How it showed

A query that needed 4 s of 10 ended with `deadline`, while 1,000 later audits were served, 6 times of 6. This breaks P50 of [the promises](../../docs/promise-list.md).

## Cause

Its response begins early, so it can no longer get 429. `RunQueue` then counts it as heavy, and gives it a fifth of the worker or less.

## Fix

None has been made. The next thing to try: hold the response until the verdict, and guarantee admitted queries a share. That costs streaming.

## Test

`acceptance/cases/run.py B110` runs `overload/surge_after_the_response_began.py`, which CI expects to fail. There are two more causes, which the case does not cover. `MemoryBudget` revokes the largest account whatever its age, so later queries make an admitted one end with `limit`. And `RunQueue` counts a wait only if another query had a turn, so other members' uploads make one end with `deadline`.
