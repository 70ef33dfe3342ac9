# B2: one zeroed page in a write-ahead log leaves a silent hole

- Status: mended
- Promises: P1, P12, P39
- Tests: LogDamageTest, PowerCutTest

## How it showed

With one page of the replica's log zeroed, both copies served version 652, one with 650 facts and the other with 572.

## Cause

RocksDB's reader takes a header of zeros for unused space, skips the rest of its block, and does not check that sequence numbers follow on.

## Fix

`LogCheck` reads the manifest and every write-ahead log before RocksDB does, at a start and in a checkpoint that arrives. It checks each checksum, each type and the order of the sequence numbers. This also mends B3 and B4.

The hard part is to tell damage from a power cut, which may lose unsynced pages in any order. A sound record after a flaw proves nothing, even if it holds an entry, since the power may have gone during that entry's own sync.
So writes now take turns, and each starts with a byte that says whether all before it had been synced.

- A flaw is damage if a later record says that. The store is set aside with its files, and is rebuilt from its partner.
- Any other flaw may be a power cut's. Once the folder has passed, the file is cut off there, so that RocksDB can't replay what follows a hole, and a warning is logged. If sound records follow the flaw, the whole file is first kept as `NAME.torn`.
- Before that, the database is opened read-only as it would be once cut, and must reach the last write that any log proves to have been synced. That finds a missing or short log, and a manifest that has forgotten a flush.

Damage to the very last write, or a log that is cut short, can't be told from a power cut by the store alone. The copy is then an old disk, which its partner fills.
Logs that 534a749 wrote lack the byte. In them, a later write that was to be synced counts as the proof. That is wrong only if the power went during that write's sync, and the copy is then rebuilt.

## Test

`LogDamageTest`. Without the fix, `zerosFromARecordToTheEndOfItsBlockLeaveNoHole` and `aWholeRecordThatIsMissingIsDamage` opened the store, and `aHoleInWhatWasNotYetSyncedDropsAllThatFollowsIt` kept the writes after the hole. The case `storage/zeroed_sector_leaves_a_hole.py` passes.

## Cost

Three bytes for each write in the log, which 534a749 ignores. A start reads the logs three times and replays them twice, in place of once. The time was not measured.

## Attempts to break it

A reviewer who did not write the fix broke it in four ways, and mended each. Each has a test in `LogDamageTest` that failed first.

- **A sound store was called corrupt, with no fault but a restart.** A slice of a sweep that drops nothing was logged as an empty write, whose sequence number no record takes. If a flush came next, the check wanted that number: "its files reach record 13, and it had synced 14". Both copies sweep alike, so both could be set aside. Empty writes are no longer logged, and the check allows for those of 534a749 (`anEmptyWriteBeforeAFlushIsNoSignOfALostOne`).
- **A legal power cut was called damage.** A flush adds several records to the manifest with one sync, so a later one may outlive an earlier. Up to three sound records after a flaw now count as a torn end, if the read-only opening still reaches every synced write (`aHoleInTheManifestsUnsyncedRecordsOpens`).
- **Files were cut before the folder was judged,** so a store that was then set aside had lost bytes (`aManifestThatHasLostAFlushIsDamage`).
- **B2 and B3 remained for a log of 534a749** (`aFlawInAnEarlierReleasesLogIsDamageIfASyncedWriteFollows`, `otherwiseItIsATornEndWhoseBytesAreKept`). On real nodes that 534a749 had filled, a zeroed page now ends in a rebuild with all 200 facts, and a sound folder opens after a kill.

The new `PowerCutTest` zeroes any unsynced pages of the logs, amid flushes, checkpoints and dropped logs. It met the first hole in one of 25 seeds. With the repairs, 150 seeds of eight lives each pass.
Ten kills of both real nodes, amid backups and with a retention of one second, lost nothing and set nothing aside.

Read, and not tried: a fact whose text imitates a log record could make a torn write look like damage. The store would be kept, and rebuilt.

A second reviewer attacked those repairs. About 100 stores were made by random writes, flushes, compactions, checkpoints, dropped logs and restarts. Each of the manifest's last seven records in turn had a bit flipped, or the file was cut there.
All 714 flips were refused with the files kept, or opened whole, so the rule of three records held. But 35 of 714 cuts opened one version short: the allowance for an empty write of 534a749 also excused a forgotten flush of a single write.
The allowance is now withheld if the manifest still needs the log that was deleted. `LogDamageTest.aManifestThatEndsJustBeforeTheFlushOfOneWriteIsDamage` failed before that. Afterwards none of 1,400 openings was short,
and 40 seeds of `PowerCutTest` and the original cases of B2, B3 and B9 passed.

A third reviewer attacked the repair for the flush of a single write. 217 stores were made by random writes, flushes, checkpoints and restarts, and each manifest was cut at and within its last nine records. All 3,906 cut ones were refused, and all 217 whole ones opened with every write.
