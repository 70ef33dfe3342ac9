# B91: a million ordered rows end with `limit` if another node sends them

- Status: mended
- Promises: P27, P50
- Tests: SmallQueryTest, transport/fast_sender_fills_origin.py

## How it showed

In a heap of 768 MiB, they were complete from the origin's own peer, and ended with `limit` at 370,000 rows from another. This breaks P27, P50 of [the promises](../../acceptance/promises.md).

## Cause

The origin took reports off the link at once, and charged those that waited to the query, so the sender was never slowed.

## Fix

Once 4 MiB wait for an origin's site, `SiteScheduler.catchUp` works them off before the worker takes another frame. The link then fills, and the sender is held back.

## Test

`SmallQueryTest.rowsThatComeFasterThanTheOriginWorksDoNotFillItsMemory` fails without the fix. The review's case passes, with a million rows each time.

## Cost

That work is done out of turn, about one frame's worth at a time, and the sender's other frames wait behind it. A site that is not the origin's does not slow its senders in this way.

## Attempts to break it

A reviewer who did not write the fix suspected that a member could let rows pile up while the origin's site is held back, and then hold the worker for all of them with one small report.
In the engine's harness 25 MB did pile up, within the query's account, but no report then worked them off at once. So nothing was changed.

Later, a tester who did not write the fix used real nodes with 768 MiB of heap. A million rows of 75 bytes from another node were complete when asked directly, through a tail call, and in order, and a peer in between could filter or count them.
A peer in between that joined and passed on all of them ended with `limit`, also when the rows were its own. So did a query that made a further remote call for each row.
