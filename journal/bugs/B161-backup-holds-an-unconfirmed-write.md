# B161: a backup counted a write that was only ever on one disk

- Status: mended
- Promises: P7, P42, P43
- Tests: BackupTest

## How it showed

A tester of the core found it on real nodes. A write got 503 during a cut, and the primary was backed up and then lost its disk. The peer went on from the replica, as it should.
Every later backup to that file was refused as another history, and restoring it at one copy stopped both in `conflict`. No acknowledged write was lost. This breaks P7, P42, P43 of [the promises](../../acceptance/promises.md).

## Cause

A backup was labelled with the last version in the log, and a restored copy took every entry for one that a client may have seen.

## Fix

A primary's backup waits for writes that are under way, and is labelled with the last version that is on both disks. A restore marks that version (`RestoredStore`), so a later entry can be given up on the same proof as at an old disk.
Refusing such a backup would have been simpler, but the primary may be the only copy left.

## Test

`BackupTest.aWriteThatWasNeverConfirmedMakesNoOtherHistoryOfABackup` fails without the fix.

## Cost

**Disk:** such a restored store has nine bytes of metadata until it meets its partner. A backup may wait 5 s. If both disks are lost, the unconfirmed write comes back with the backup, as a write that got 503 may.

## Attempts to break it

A tester who did not write the fix reran the first case, which passed. A backup with an unconfirmed write, also one labelled 0, brought back a peer that had lost both disks, at either node or both, with a kill before the copies met. None of 42 backups under load and kills was labelled below a write that had been acknowledged before it. Two variants of the first case failed, twice each:

- If the roles were swapped during the cut, the former primary's backup counted the unconfirmed write. A later backup to that file was refused, and restoring it stopped both copies in `conflict`.
- If the replica was killed while the write was under way, the label was right, but restoring the backup at one copy still stopped both in `conflict`.

The label now rests on the version that is known to be on both disks in either role. `BackupTest.norDoesItCountOnceItsCopyHasBecomeTheReplica` failed first.
A replica that was killed during the write leaves no proof that it never confirmed it. Such a backup then conflicts just as that old disk would, which is [a limit for which we know no fix](../limits-without-a-fix.md).

A tester who did not write that repair reran the case with the swap, which passed. Twelve backups were then taken from both copies, under four writers or just after the primary was killed. No label was below a version that had been acknowledged. Both disks were emptied three times, and restoring the replica's backup at either copy or at both lost no acknowledged write.
