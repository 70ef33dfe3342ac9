# B49: a rebuild, or one large write, kills a node at every start

Status: open

## How it showed

Twelve peers each took one write of 4 MB. With an empty disk and a heap of 512 MiB, their other node ended with OutOfMemoryError at 10 starts of 10. This breaks P38, P54 of [the promises](../../docs/promise-list.md).

## Cause

`CatchUpReceiver` appends on up to 16 threads at once, and reserves no memory.

## Fix

None has been made. The next thing to try: reserve the bytes in `StoreState.append`, across the node, and make the largest write a constant.

## Test

`acceptance/cases/run.py B49` runs `storage/crash_loop_of_smaller_replica.py`, which CI expects to fail. It shows the second cause: `Preparer` judges a write by the primary's heap alone, so one write kills a replica's node that has a smaller heap, at every start.
The case of the twelve peers passed in its one run since B48 was mended, which bounds the bytes that one partner sends at once. Nothing is reserved yet, so several partners may still do it.

A reviewer who did not change the case read both. The new one shows only the second cause, and nothing in CI now runs the rebuild of twelve peers.
