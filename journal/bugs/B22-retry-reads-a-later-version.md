# B22: a retry reads a later version than the peer had when it first received the query

- Status: mended
- Promises: P14
- Tests: FirstVersionTest, ReadersTest, CopiesTest, engine/other_copy_reads_a_later_version.py

A query keeps its first version at both copies, and on their disks. If only a dead process knew that version, the surviving copy holds it, or else the retry is incomplete.
[The journal of first versions](../first-versions.md) has that last part. The rest of this file is the earlier work.

## How it showed

A peer answered a query while its bytes to the origin were held up. A fact was then removed, and the query's next attempt was complete without it.

## Cause

The origin pinned only the versions that it had heard of, and a site forgot its own with the attempt.

## Fix

The sites of one query on one node share its `FirstVersions`. `KeptVersions` holds them between attempts, until the origin says that the query is over or its deadline passes, and charges them to the asker.
Only a version that was the copy's latest is noted, or a member could plant an old one under the query's id. A kept version whose history has changed gives `version_gone`.

A retry may go to the peer's other copy. Every write passes through both, so before either shows a new version each sends the other the ids of its open queries (`Readers`), and both keep their present version for those.
The partner names no version, so a replica's host can't make the primary read the past. A copy that has restarted is given the kept versions by its partner before it serves. It accepts them only then, when that partner has been answering alone anyway.

Each copy also saves the versions that it keeps, in the database whose versions they are (`SavedReaders`). Its own readers are saved just before a write is logged, so the write's sync makes them durable too. They outlive both processes, and the loss of either disk.

A copy names at most 3,000 readers, and keeps about as many versions. If there are more, each origin's node has an equal share, so a member's leftover queries push out only its own. Anybody can name an origin, so each share is divided again between the nodes that brought its queries.

We also weighed one rule for all cases: a copy that can't know a retried query's first version would say so. A restarted copy can never know it, so every query that a crash and a write both overlap would be incomplete, though a copy is in reach. That gives up failover, as the proof below says.

## What that left

A copy reads a version, its report never arrives, and it dies before the peer's next write. After that write, the next attempt reads the later version. The answer is right for the `versions` that it gives, and has every write from before the asking.

**If the first copy died before it sent anything, no fix is possible.** Take two runs. In one the copy receives the query and is killed at once. In the other it is killed a moment before the query arrives.
In both it restarts with the same disk, a fact is removed, and the query is tried again. Every process then has the same state in both runs, yet the promise asks for the fact in the first and for its absence in the second.
Writing the version to disk, or to the other copy, before the read only moves the moment at which the two runs part. The one verdict that is right in both is an incomplete one, and that breaks the promise that a query completes while one copy of each peer is in reach.

The same happens beyond two bounds. A full node may take the memory of a query that is between attempts, before the write. And with over 3,000 readers at one copy, an origin may have more than its share.
Another member can use up that share only by naming that origin in calls that pass through the same honest node as the origin's own, and the origin ends such queries at their first report, if it is in reach.

## Test

`FirstVersionTest.aCopyKeepsItsFirstVersionForALaterAttempt` got version 2 for 1 on the old engine. Its other tests cover the memory, a planted version and a restored peer.
`CopiesTest.aQueryThatHasReadOneCopyGetsTheSameVersionAtTheOther` and a test in `ReconciliationTest` failed when no readers were sent. `engine/other_copy_reads_a_later_version.py` shows the same with real nodes, and failed before the readers were handed over.
`aMembersLeftoverQueriesDoNotKeepAVersionFromTheOtherCopy` and `ReadersTest.aFloodPushesOutOnlyItsOwnVersionsHereAndOnTheDisk` failed without the shares. A reviewer had found that case in the engine's harness.
`CopiesTest.aQueryKeepsItsVersionThoughBothCopiesAreDownAtOnceAfterAWrite` and `andThoughOneOfThemComesBackOnAnEmptyDisk` failed when nothing was saved. No test cuts the power between the two; `ReconciliationTest` checks only that a version is kept by the time that the write is logged.
`aVersionOutlivesACopyThatIsKilledBeforeTheNextWrite` showed what was left. `engine/retry_reads_a_later_version.py` passes unchanged.
A test in `PinningTest` needs a copy that does not know the version, so it now restarts that copy first.

## Cost

**Wire:** the end of an attempt that may be followed by another is a frame of its own. A query that started over sends one more frame to each node that only its earlier attempts used.
Such a node holds one small memory account until then.
**Wire:** two more messages between copies. While queries are open, each group of writes sends one more frame each way, of about 10 bytes for each query. A copy keeps at most 3,500 versions, in about 400 KB.
**Disk:** a record of 29 bytes for each kept version. A group of writes that finds new readers makes up to three small unsynced writes at each copy, and no further sync.

## Attempts to break it

A reviewer who did not write the fix reran the original case on the merged code, and it passed. New seeds of the simulation, with a liar and with paths, found nothing.
The first copy of a newcomer was lost after a write, and the other took over at the first's version, which `FirstVersionTest` now holds. A version that a member plants at the origin, and not at a site, is [B123](B123-member-pins-a-newcomers-past.md).

A tester who did not write the fix held up a copy's report on real nodes, removed the fact that it had read, killed both copies at once, restarted them, and wrote again.
The answer was at the first version in all six runs: with either copy as the first reader, and with neither disk or either one wiped. After a wipe, only the rebuilt copy was left to answer.
Two of those runs were repeated on the commit before the versions were saved, and both read the later version. The tester did not try a power cut, or more than 3,000 readers.
