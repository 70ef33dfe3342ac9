# B91: a million ordered rows end with `limit` if another node sends them

Status: open

## How it showed

In a heap of 768 MiB, they were complete from the origin's own peer, and ended with `limit` at 370,000 rows from another. This breaks P27, P50 of [the promises](../../docs/promise-list.md).

## Cause

`SiteScheduler` takes reports off the link at once, and charges them at four times their size, so the sender is never slowed.

## Fix

None has been made. The next thing to try: above a few MiB waiting, apply the oldest report at once, or give each query a window of bytes.

## Test

`acceptance/cases/run.py B91` runs `transport/fast_sender_fills_origin.py`, which CI expects to fail.
