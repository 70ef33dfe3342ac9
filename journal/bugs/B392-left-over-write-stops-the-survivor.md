# B392: a left-over folder with an unacknowledged write stops the serving copy

- Status: mended
- Promises: P40
- Tests: ThreeCopiesTest

## How it showed

A peer was placed back on a former primary whose log ended in a write that had never been confirmed. Both copies went into `conflict`, in 2 of about 200 random rounds.

## Cause

Only the replica's process could prove that the write was never confirmed, and it had died without saying so.

## Fix

A later stamp proves it too. The left-over log is given up if the other has every entry that it knows to have reached two disks. That condition keeps a backup, or a history that the owner has given up, from being erased.
