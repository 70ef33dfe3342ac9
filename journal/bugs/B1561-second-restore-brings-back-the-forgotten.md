# B1561: restoring an old backup, and then a better one, undoes `forget`

- Status: mended
- Promises: P109
- Tests: operations/second_restore_brings_back_the_forgotten.py

## How it showed

An independent test of the operator's tools found it at 8402eae0.

Backups are taken at versions 1 and 3, and then the versions before 3 are forgotten. Both disks are lost, and the node folders survive. The first backup is restored and signed for, and then the second. Both copies answer at version 2 with the removed fact.
Shown in 2 of 2 runs. The control restores only the second, and passes.

## Cause

By the code, `Forgetting.match` signs the order again with the skip's epoch at the first restore. At the second, version 3 is no skipped one and has its first epoch, so `isOwn` rejects the node's own note.

## Fix

A primary obeys the order in its own node's note without looking at its code. Codes are only for orders that a replica hands back.
