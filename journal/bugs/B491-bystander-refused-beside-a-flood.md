# B491: a few bystanders are refused beside one token's flood

- Status: mended
- Promises: P54
- Tests: KeeperTest, promise-check/hog

## How it showed

Six times in `hog` with seed 940205, at 1d27ce6c, while the nodes' cores were 60% busy. Seed 940305 passed, and so do the cases of B112 and B210.

## Cause

The flood's queries were cheap, and 800 a second were served, so they held under a second of work at their origin. That is too little to count as a flood there.
A keeper sees only origins. When it refused the flood, it refused the origin's other tokens too, and the origin then paused them all.

The history has no reasons for refusals, so this is inferred from their times: the first came when a keeper's answer is due, together with the flood's first, and the others within 0.1 s of their asking.

## Fix

If one token has had nine tenths of an origin's recent answers, and at least 25 a second, four queries of other tokens at a time skip the draw and need no keeper's leave (`MainToken`). They are still booked with the keeper.
Refusals earn nothing, so a member can't cheaply make its own second token a bystander.

## Test

`KeeperTest.aFloodThatFillsOnlyTheHubGetsNoBystanderAtItsOriginRefused` served 12 of 20 bystanders without the fix. `aBurstOfOtherTokensBesideABusyOneStillNeedsTheHubsLeave` holds the bound.

## Cost

A keeper may get four queries beyond its book from each such origin.
