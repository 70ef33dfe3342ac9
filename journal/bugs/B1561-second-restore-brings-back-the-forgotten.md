# B1561: restoring an old backup, and then a better one, undoes `forget`

- Status: open
- Promises: P109
- Tests: operations/second_restore_brings_back_the_forgotten.py
- Kind: security
- Symptom: If a peer is restored from a backup that ends before the version named in `forget`, and then from a later one that is also from before that order, the forgotten versions can be read again.
- Workaround: Forget again after each restore.

## How it showed

An independent test of the operator's tools found it at 8402eae0.

Backups are taken at versions 1 and 3, and then the versions before 3 are forgotten. Both disks are lost, and the node folders survive. The first backup is restored and signed for, and then the second. Both copies answer at version 2 with the removed fact.
Shown in 2 of 2 runs. The control restores only the second, and passes.

## Cause

By the code, `Forgetting.match` signs the order again with the skip's epoch at the first restore. At the second, version 3 is no skipped one and has its first epoch, so `isOwn` rejects the node's own note.
