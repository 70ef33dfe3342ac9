# B6: a backup of a damaged copy replaces the last good one

- Status: mended
- Promises: P42, P43
- Tests: BackupTest

## How it showed

With one bit flipped in a table or the manifest, `peerlog backup` said "Saved", and `restore` refused the file.

## Cause

The node copied the files unread, and the command checked only the label.

## Fix

The node checks the checkpoint's manifest, logs and tables before it sends a byte. If they are unsound it answers 503, so the command asks the other copy, and the store checks its own tables and is rebuilt. The manifest is [new](B9-damaged-manifest-of-the-only-copy.md). The command checks the zip's checksums before it replaces anything.

## Test

`BackupTest.aCopyWithADamagedTableGivesNoBackup` got a backup without the fix. The cases `storage/backup_of_damaged_copy.py` and `operator/backup_of_damaged_table_replaces_good_one.py` pass.

## Cost

The node reads the store once more before the first byte, and the command reads the file once more.

## Attempts to break it

A reviewer who did not write the fix ran both original cases again, and they pass. No other damage to a backup was tried.
