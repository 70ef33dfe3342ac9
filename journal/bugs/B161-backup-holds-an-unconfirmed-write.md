# B161: a backup counted a write that was only ever on one disk

Status: mended

## How it showed

A tester of the core found it on real nodes. A write got 503 during a cut, and the primary was backed up and then lost its disk. The peer went on from the replica, as it should.
Every later backup to that file was refused as another history, and restoring it at one copy stopped both in `conflict`. No acknowledged write was lost. This breaks P7, P42, P43 of [the promises](../../docs/promise-list.md).

## Cause

A backup was labelled with the last version in the log, and a restored copy took every entry for one that a client may have seen.

## Fix

A primary's backup waits for writes that are under way, and is labelled with the last version that is on both disks. A restore marks that version (`RestoredStore`), so a later entry can be given up on the same proof as at an old disk.
Refusing such a backup would have been simpler, but the primary may be the only copy left.

## Test

`BackupTest.aWriteThatWasNeverConfirmedMakesNoOtherHistoryOfABackup` fails without the fix.

## Cost

**Disk:** such a restored store has nine bytes of metadata until it meets its partner. A backup may wait 5 s. If both disks are lost, the unconfirmed write comes back with the backup, as a write that got 503 may.
