# B67: an unreadable sector stops a copy, which is never rebuilt

- Status: mended
- Promises: P39
- Tests: DamageTest, CopiesTest

## How it showed

With EIO on one sector of a table, the first query that met it stopped the copy, and so it did after each restart.

## Cause

Only bad checksums and missing files counted as damage.

## Fix

EIO on reading a table, or on reading a log or the manifest at a start, is damage too. A failed write or sync still stops the copy.

## Test

`DamageTest.aSectorThatCannotBeReadIsDamageAndAFailedSyncIsNot` fails without the fix. It uses RocksDB's message, and the case `storage/unreadable_sector_is_not_rebuilt.py`, which passes, gives a real EIO.

## Cost

A passing EIO now costs a rebuild, or a restart if the partner has no copy to give.

## Attempts to break it

A reviewer who did not write the fix found two new faults, and mended both.

- **A passing EIO at both disks set both sound stores aside,** and a restart no longer helped. Now a start puts `damaged/` back if the copy is still empty and that folder passes every check. `CopiesTest.storesThatWereSetAsideComeBackAtARestartOnceTheyCanBeRead` failed before. On real nodes, with EIO on the tables and then on the logs, a restart brought back every fact. After EIO on the manifest, so did moving the folders back by hand.
- **A disk that could read no table was rebuilt for ever,** nine times in 70 s, and between those it confirmed writes that it could not have read back. A copy now stays stopped after ten rebuilds in one run of its node (`CopiesTest.aDiskThatIsDamagedAgainAndAgainIsNotRebuiltForEver`).

A second reviewer attacked the putting back on two real nodes, with a flipped bit in `CURRENT` that was later flipped back, and broke nothing. It did not undo step 3 of "Both disks are damaged" or a fresh beginning.
A copy that was set aside again after a fresh beginning got its new history back, and not the old one. A folder from before a fork was put back and ended in `conflict`, and moving it away settled that.
Beside a restored older backup, the folder that was put back supplied the later writes. The original case passed.
