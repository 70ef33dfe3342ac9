# B2: one zeroed page in a write-ahead log leaves a silent hole

Status: mended

## How it showed

With one page of the replica's log zeroed, both copies served version 652, one with 650 facts and the other with 572.

## Cause

RocksDB's reader takes a header of zeros for unused space, skips the rest of its block, and does not check that sequence numbers follow on.

## Fix

`LogCheck` reads the manifest and every write-ahead log before RocksDB does, at a start and in a checkpoint that arrives. It checks each checksum, each type and the order of the sequence numbers. This also mends B3 and B4.

The hard part is to tell damage from a power cut, which may lose unsynced pages in any order. A sound record after a flaw proves nothing, even if it holds an entry, since the power may have gone during that entry's own sync.
So writes now take turns, and each starts with a byte that says whether all before it had been synced.

- A flaw is damage if a later record says that. The store is set aside with its files, and is rebuilt from its partner.
- Any other flaw may be a power cut's. The file is cut off there, so that RocksDB can't replay what follows a hole, and a warning is logged.
- The database is then opened read-only, and must reach the last write that any log proves to have been synced. That finds a missing or short log, and a manifest that has forgotten a flush.

Damage to the very last write, or a log that is cut short, can't be told from a power cut by the store alone. The copy is then an old disk, which its partner fills.
Logs that 534a749 wrote lack the byte, so at the one start that reads them, any flaw counts as a torn end. They too are cut off, and leave no hole.

## Test

`LogDamageTest`. Without the fix, `zerosFromARecordToTheEndOfItsBlockLeaveNoHole` and `aWholeRecordThatIsMissingIsDamage` opened the store, and `aHoleInWhatWasNotYetSyncedDropsAllThatFollowsIt` kept the writes after the hole. The case `storage/zeroed_sector_leaves_a_hole.py` passes.

## Cost

Three bytes for each write in the log, which 534a749 ignores. A start reads the logs three times and replays them twice, in place of once. The time was not measured.
