# B56: nine frames make a node refuse every query

Status: open

## How it showed

An idle node gave 429 to 8 of 8 queries, 45 s after the sender of nine frames had hung up. By the code, that lasts 24 days, or until a restart. This breaks P90 of [the promises](../../docs/promise-list.md).

## Cause

Pins from anybody open a site in anybody's name (`Sites`). Its terms may be padded and it never reports, so `MemoryBudget` stays crowded.

## Fix

None has been made. The next thing to try: let only the origin open a site by pins, refuse padded terms, and give a site a lease.

## Test

`acceptance/cases/run.py B56` runs `security/idle_sites_lock_out_every_query.py`, which CI expects to fail.
