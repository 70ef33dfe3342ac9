# B22: a retry reads a later version than the peer had when it first received the query

Status: open

A query keeps its first version at both copies. What remains is a version that only dead processes knew of.

## How it showed

A peer answered a query while its bytes to the origin were held up. A fact was then removed, and the query's next attempt was complete without it.

## Cause

The origin pinned only the versions that it had heard of, and a site forgot its own with the attempt.

## Fix

The sites of one query on one node share its `FirstVersions`. `KeptVersions` holds them between attempts, until the origin says that the query is over or its deadline passes, and charges them to the asker.
Only a version that was the copy's latest is noted, or a member could plant an old one under the query's id. A kept version whose history has changed gives `version_gone`.

A retry may go to the peer's other copy. Every write passes through both, so before either shows a new version each sends the other the ids of its open queries (`Readers`), and both keep their present version for those.
The partner names no version, so a replica's host can't make the primary read the past. A copy that has restarted is given the kept versions by its partner before it serves. It accepts them only then, when that partner has been answering alone anyway.

## What remains

A copy reads a version, its report never arrives, and it dies before the peer's next write. After that write, the next attempt reads the later version. The answer is right for the `versions` that it gives, and has every write from before the asking.

**If the first copy died before it sent anything, no fix is possible.** Take two runs. In one the copy receives the query and is killed at once. In the other it is killed a moment before the query arrives.
In both it restarts with the same disk, a fact is removed, and the query is tried again. Every process then has the same state in both runs, yet the promise asks for the fact in the first and for its absence in the second.
Writing the version to disk, or to the other copy, before the read only moves the moment at which the two runs part. The one verdict that is right in both is an incomplete one, and that breaks the promise that a query completes while one copy of each peer is in reach.

The same happens if *both* copies' processes die after the write, and are not back in turn, or if more than 3,000 queries are open at the copy, or a full node takes the memory of a query that is between attempts.
A member can bring the second about. It ends 3,000 attempts that have a day left, and the copy then tells its partner of those alone. A reviewer saw that in the engine's harness, and `aMembersLeftoverQueriesDoNotKeepAVersionFromTheOtherCopy` is expected to fail.
A share of the readers for each origin's node, at both copies, should mend it, and has not been tried.
Saving the readers with each write would narrow the first of these, but could not remove the case above, and has not been built.

## Test

`FirstVersionTest.aCopyKeepsItsFirstVersionForALaterAttempt` got version 2 for 1 on the old engine. Its other tests cover the memory, a planted version and a restored peer.
`CopiesTest.aQueryThatHasReadOneCopyGetsTheSameVersionAtTheOther` and a test in `ReconciliationTest` failed when no readers were sent. `engine/other_copy_reads_a_later_version.py` shows the same with real nodes, and failed before the readers were handed over.
`aVersionOutlivesACopyThatIsKilledBeforeTheNextWrite` shows what remains, and is expected to fail. `engine/retry_reads_a_later_version.py` passes unchanged.
A test in `PinningTest` needs a copy that does not know the version, so it now restarts that copy first.

## Cost

**Wire:** the end of an attempt that may be followed by another is a frame of its own. A query that started over sends one more frame to each node that only its earlier attempts used.
Such a node holds one small memory account until then.
**Wire:** two more messages between copies. While queries are open, each group of writes sends one more frame each way, of 8 bytes for each query. A copy keeps at most 3,000 versions, in about 100 KB.

## Attempts to break it

A reviewer who did not write the fix reran the original case on the merged code, and it passed. New seeds of the simulation, with a liar and with paths, found nothing.
The first copy of a newcomer was lost after a write, and the other took over at the first's version, which `FirstVersionTest` now holds. A version that a member plants at the origin, and not at a site, is [B123](B123-member-pins-a-newcomers-past.md).
