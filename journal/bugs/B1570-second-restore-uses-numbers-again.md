# B1570: a second restore from the same backups uses version numbers again

- Status: mended
- Promises: P7, P20, P21
- Tests: LostWritesTest, VersionClockTest, caveats/second_restore_uses_numbers_again.py

## How it showed

The journal of [B1172](B1172-restore-with-old-node-folders-uses-numbers-again.md) admitted it at 8402eae0. It needs the loss of both machines, twice.

Rebuild both machines from backups, restore the peer, and write. Do all that again. The second write has the number of the first.

## Cause

The skip was worked out from the backups alone, so the same backups gave the same number.

## Fix

The number [comes from the clock](../skipped-versions.md). That also mends a restore beside images of whole disks, whose notes passed for originals.
