# B58: replaced programs that queries still hold fill the heap

Status: open

## How it showed

48 changes of rules, each followed by a long query, left 180 MB live in a heap of 256 MiB, of which 29 MB were paid for. The node was paused for 69 of 110 s. This breaks P54 of [the promises](../../docs/promise-list.md).

## Cause

A program that is replaced while a `Snapshot` holds it is charged to nobody.

## Fix

None has been made. The next thing to try: charge the peer for each replaced program that is still held.

## Test

`acceptance/cases/run.py B58` runs `security/pinned_programs_fill_heap.py`, which CI expects to fail.
