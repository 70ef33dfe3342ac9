# B23: the replica answers at a version that the primary will not repeat

- Status: mended
- Promises: P7, P20, P36
- Tests: WriteTest

## How it showed

The replica gave a complete answer and died. The primary had that version on its disk, but refused it as `as_of`.

## Cause

The replica showed a version before the primary knew that it was on both disks.

## Fix

Each copy now has two versions: the newest that it knows to be on both disks, which `as_of` may name, and the one that it offers as its latest. It offers a version only once the other copy knows that it is on both. So the primary shows a write on the replica's `Confirm`, the replica on the primary's `Show`, and the client is told on `Shown`. The same holds for entries that a meeting adopts. Only reversing the order would have moved the bug to the replica.

A client that guesses a number that neither copy has offered may be answered by the replica alone. Some copy must be the first to know, so no exchange can remove that, and the version's content still never changes.

## Test

`WriteTest.whateverOneCopyAnswersDuringAWriteOrAMeetingTheOtherCanRepeatAlone`, and `Witness`, which now has every serving copy repeat the newest answer in every seed of `Simulation`. They fail if the replica shows a version on syncing it. The original case exits with 0.

## Cost

One more round trip between the copies for each group of writes, with no sync.

This compares all of the fixes with 534a749, alternately, on fresh pairs of real nodes with eight peers and one fact in each write. The nodes and the client shared four cores and one disk with other work,
at a load average that fell from 97 to 60, so the figures are rough. Loopback hides the round trip: between two sites, add one to every write.

| round | a lone write's p50 in ms, at 534a749 | now | writes a second from 32 writers, at 534a749 | now |
|---|---|---|---|---|
| 1 | 19.4 | 8.5 | 437 | 824 |
| 2 | 8.0 | 8.3 | 2,057 | 1,353 |
| 3 | 8.0 | 7.6 | 2,432 | 2,084 |

No change in latency shows. In the two calmer rounds, throughput was lower by a third and by a seventh, which is within the spread of either build.

## Attempts to break it

A reviewer who did not write the fix reran the original case, which passed, and 5,000 new seeds of each of the eight searches, in five of which `Witness` has every serving copy repeat the newest answer. None failed.
With a replica that shows a version on syncing it, 68 of 100 seeds failed.
