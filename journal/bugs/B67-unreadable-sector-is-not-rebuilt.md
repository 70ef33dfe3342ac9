# B67: an unreadable sector stops a copy, which is never rebuilt

Status: mended

## How it showed

With EIO on one sector of a table, the first query that met it stopped the copy, and so it did after each restart.

## Cause

Only bad checksums and missing files counted as damage.

## Fix

EIO on reading a table, or on reading a log or the manifest at a start, is damage too. A failed write or sync still stops the copy.

## Test

`DamageTest.aSectorThatCannotBeReadIsDamageAndAFailedSyncIsNot` fails without the fix. It uses RocksDB's message, and the case `storage/unreadable_sector_is_not_rebuilt.py`, which passes, gives a real EIO. EIO in a log or a manifest was not tried.

## Cost

A passing EIO now costs a rebuild. If it strikes both disks at once, while both can still be written, both stores are set aside, and an operator must put them back as the runbook says.
