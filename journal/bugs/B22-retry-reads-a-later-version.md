# B22: a retry reads a later version than the peer had when it first received the query

Status: open

Each copy now keeps its first version. What remains is a retry that goes to the peer's *other* copy.

## How it showed

A peer answered a query while its bytes to the origin were held up. A fact was then removed, and the query's next attempt was complete without it.

## Cause

The origin pinned only the versions that it had heard of, and a site forgot its own with the attempt.

## Fix

The sites of one query on one node share its `FirstVersions`. `KeptVersions` holds them between attempts, until the origin says that the query is over or its deadline passes, and charges them to the asker.
Only a version that was the copy's latest is noted, or a member could plant an old one under the query's id. A kept version whose history has changed gives `version_gone`.

## What remains

A copy reads a version, its report never arrives, the peer is written, and the next attempt uses the other copy. That copy reads the later version. The answer is right for the `versions` that it gives, and has every write from before the asking.

**If the first copy died before it sent anything, no fix is possible.** Take two runs. In one the copy receives the query and is killed at once. In the other it is killed a moment before the query arrives.
In both it restarts with the same disk, a fact is removed, and the query is tried again. Every process then has the same state in both runs, yet the promise asks for the fact in the first and for its absence in the second.
Writing the version to disk, or to the other copy, before the read only moves the moment at which the two runs part. The one verdict that is right in both is an incomplete one, and that breaks the promise that a query completes while one copy of each peer is in reach.

**If the first copy is alive, or lived until the write, a fix is left to try.** Every write passes through both copies. So a copy could give the other its open queries' first versions before it confirms a write.
That ties replication to every worker, and lets a replica's host choose what the primary reads, so it needs a design of its own. It has not been built.

A full node may also take the memory of versions that are kept between attempts, as it takes any other.

## Test

`FirstVersionTest.aCopyKeepsItsFirstVersionForALaterAttempt` got version 2 for 1 on the old engine. Its other tests cover the memory, a planted version and a restored peer.
`theOtherCopyTakesOverAtTheVersionThatTheFirstHadRead` shows what remains, and is expected to fail. `engine/retry_reads_a_later_version.py` passes unchanged.

## Cost

**Wire:** the end of an attempt that may be followed by another is a frame of its own. A query that started over sends one more frame to each node that only its earlier attempts used.
Such a node holds one small memory account until then.

## Attempts to break it

A reviewer who did not write the fix reran the original case on the merged code, and it passed. New seeds of the simulation, with a liar and with paths, found nothing.
The first copy of a newcomer was lost after a write, and the other took over at the first's version, which `FirstVersionTest` now holds. A version that a member plants at the origin, and not at a site, is [B123](B123-member-pins-a-newcomers-past.md).
