# B9: a copy with a damaged manifest has every fact, but can't rebuild its partner

- Status: mended
- Promises: P1, P39
- Tests: LogDamageTest, DamageTest, BadDiskIT, storage/damaged_log_table_of_the_only_copy.py

## How it showed

A bit flipped in the running primary's manifest, and later the replica's disk was replaced. Every checkpoint was refused, and the runbook's remedy lost all 60,000 facts. With the bit in a table of the replication log, the only copy was set aside whole.

## Cause

RocksDB never reads its manifest while it runs, but copies it into each checkpoint. And any damage gave up the whole store, even in a table that holds no facts.

## Fix

RocksDB writes a new manifest from memory before each checkpoint. The manifest is also checked once a day and at a clean stop, and written again if it is unsound. RocksDB's Java builder lacks the two options that this needs, so `Tuning.manifestLimit` sets them by reflection, and the tests below would show a release that breaks that.

Damage in a table of the log, whether a catch-up, a checkpoint or the daily check finds it, now drops only the log. The partner then gets a checkpoint.

A merge that meets the damage first, and a table that RocksDB can't open at a start, are [B190](B190-merge-meets-a-damaged-log.md).

## Test

Without the fix, `LogDamageTest.aRunningStoreWhoseManifestIsDamagedStillFillsItsPartner` had its checkpoint refused, and `aManifestThatIsDamagedWhileTheStoreRunsIsWrittenAgainBeforeItStops` and `DamageTest.aDamagedTableOfTheLogCostsOnlyTheLog` found the store corrupt.
The case `storage/unchecked_manifest.py` passes. So does the new `storage/damaged_log_table_of_the_only_copy.py`, which left both copies in `conflict` at 534a749.

`BadDiskIT.aCopyWithADamagedTableIsRebuiltWithNoOperator` failed once after this change, because it asked for the status as soon as the log said "is corrupt". In six starts of six, that line came 0.2 to 0.3 s before the node listened.
The test now also waits for a complete answer from that copy. Its limits and assertions are unchanged.

## Cost

A checkpoint takes a small flush, a few more syncs and a read of the log's tables, and writes wait for those.

## Attempts to break it

A reviewer who did not write the fix damaged a table of the real primary's log, and brought the replica back on an old folder. The log was dropped, both copies then served all 50,000 facts, and so they did after a kill of both.
`PowerCutTest` cuts the power after dropped logs and new manifests, and ten kills of real nodes fell amid repeated backups. Both held. No kill was aimed between the dropping of the log and the making of the next.

The change to `BadDiskIT.aCopyWithADamagedTableIsRebuiltWithNoOperator` only adds a condition to what it waits for, so the test is as strict.
