# B87: with three of four links cut, the route that works is never tried

- Status: mended
- Promises: P34
- Tests: BlameTest

## How it showed

After 60 s and 30 attempts, the peer was `unreachable`. Asked at the other copy, the query completed in 0.3 s. This breaks P34 of [the promises](../../acceptance/promises.md).

## Cause

`RoutePlanner` dealt with each failed link by itself. It so came to shun all four nodes, and ties go to the primaries.

## Fix

With several failed links, `CutCover` looks for a set of nodes to avoid that has an end of each, and leaves a copy of every peer that the query has called. If it finds none in 256 steps, ends are given up as before.

## Test

`BlameTest.theOneRouteThatWorksIsFound` leaves each of the four links in turn, and allows four attempts. It fails without the fix. The review's case passes.

## Cost

None that was seen. A route avoids whole nodes, so one that needs a node for one peer, and must avoid it for another that has both copies on avoided nodes, may still be missed.

## Attempts to break it

A tester who did not write the fix cut two to six, or in one run one to four, random links among six real nodes, and asked about 650 queries along chains of two to six peers. For 160 of them, chains were chosen that had one working route, or only routes with a cut between two of their nodes.
Each query that had a working route was complete and exact. The others ended with `unreachable`.
