# B7: a backup of an emptied peer replaces the only good file

- Status: mended
- Promises: P43
- Tests: BackupTest, BackupIT

## How it showed

After both disks were lost, the nightly backup saved version 0 over the only file with the facts.

## Cause

The command never looked at the file that it replaced.

## Fix

Without `--force`, the command keeps a file that is no backup, is another peer's, has a higher version, or is of another history. For the last, a backup now lists the epochs of its versions in `peerlog-epochs.txt`, and the new backup must have the old one's epoch at the old one's version. That finds a new history which has overtaken the old.

A file that 534a749 made has no such list, so the command unpacks it beside itself to find its epoch. That takes the backup's size in room, once.

## Test

`BackupTest.aBackupMayReplaceOnlyAFileWhoseWritesItHas` fails when the comparison is taken out, and `BackupIT` tries the command and `--force`. The case `versions/backup_of_emptied_peer_replaces_good_one.py` passes.

## Cost

A backup may hold a write that was not yet acknowledged. If that write is then given up, or the next backup comes from a copy that lacks it, the next backup needs `--force` or another name. So does one after a deliberate return to an older backup.

## Attempts to break it

A reviewer who did not write the fix found that a file of 534a749 was compared only by its version, so that a new history which had overtaken it would replace it. That is mended, and the end of `BackupTest.aBackupMayReplaceOnlyAFileWhoseWritesItHas` fails without the repair.

On real nodes, a backup that 534a749 had made was replaced by a later one of the same history. With both disks emptied, the command saved nothing. Once the peer had been begun afresh and had passed the old version, it kept both that release's file and this one's.
