# B86: `deadline` and `limit` blame an honest peer that shares the node

- Status: mended
- Promises: P33
- Tests: BlameTest

## How it showed

One peer's rule ran away, and 4 of 4 verdicts named only its neighbour, which had one fact. This breaks P33 of [the promises](../../acceptance/promises.md).

## Cause

`Site.busiestPeer` was merely the peer that was called last. And a paused loop always went first, so one that never ended kept its neighbours' calls from being answered at all.

## Fix

`Agenda` puts each task and all fuel down to a peer. For `deadline` a site names each peer that has tasks left, and for `limit` the one for which it holds the most memory. A loop that has had all the fuel between two reports gives way to other peers' tasks.

## Test

`BlameTest.peersThatRunAwayAreNamedAndTheirNeighbourIsAnswered` and `thePeerThatOutgrowsTheMemoryIsNamedAndNotItsNeighbour` fail without the fix. Both of the review's cases pass.

## Cost

Each task has one more field.

## Attempts to break it

A tester who did not write the fix **broke it** on real nodes, while fuel still stood in for memory. One peer finished a long count, and its neighbour then filled the memory. `limit` named only the first, 3 of 3 times on each of two clusters. Asked alone, the first was complete and the second was named.
`deadline` named only the slow peer in four other queries, with that peer on the origin's node, on another, and under a negation.
That is mended: `Agenda` puts the growth of the site's account down to the peer that it is working for. `BlameTest.aNeighbourThatHasOnlyComputedForLongIsNotNamedForTheMemory` failed first.

A tester who did not write the second fix reran the case above, which passed. Sixteen queries outgrew the memory by a count, a tried sum, recursion or another peer's answers, alone and beside a slow neighbour. None named the neighbour.
But a neighbour that had finished, and still held 30 or 40 MB of answers, was named in place of the peer that went on to outgrow a heap of 256 MiB. Its own query was complete alone. With 20 MB it was not named.
A peer that is still at work is now named before one that has finished. `BlameTest.norIsOneThatHoldsMuchAndHasFinished` failed first.

A third tester asked eight queries at each copy of the origin, with two peers on the same nodes. One peer ran away or outgrew the memory, and its neighbour called it, fed it or answered beside it.
Only the first was named, also for `limit` while the neighbour was in an endless loop. When both ran away, `deadline` named both.
