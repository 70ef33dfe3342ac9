# B3920: a primary that has lost a write, and is killed again, can give a retry a later version

- Status: mended
- Promises: P14
- Tests: ThreeCopiesTest

## How it showed

We read the real meeting of three copies to trace [B3921](B3921-model-primary-meets-the-wrong-replica.md), and then showed it with the real replicators on simulated disks. It was not shown on real nodes. That code was the same at 7c108c5d.

1. A query reads the primary, and its origin does not hear which version that was.
2. A write follows, which one replica misses.
3. The primary comes back on an old or empty disk, fetches the log from the other replica, and sends it to the first.
4. It is killed again before that other replica's kept versions arrive, and then opens its epoch with the first.

It now has no version for the query, and no loss that would make the origin doubt the latest. So a retry there is complete at a later version than its first.

## Cause

The version of the readers that a process lost is where its log ended when it started. That was saved only once the epoch opened, after the log had been made longer.

## Fix

A primary of three copies saves that loss before it fetches, and again when a checkpoint has replaced its state. The retry then ends with `version_gone`, as it does without the second kill.
It costs one small unsynced write for each fetch. No format changes.

A kill between a checkpoint's commit and that write still loses it. The skipped replica has not been sent the log by then, so the epoch opens with the one that has the versions. We did not test a replica that had logged the write, and yet missed its readers.

## Test

`aPrimaryThatLostAWriteAndIsKilledAgainKeepsOrDoubtsItsReadersVersion` failed at its first trial without either half of the fix. With the second kill left out, it passed without the fix.
