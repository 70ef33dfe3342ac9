# B90: small queries end with `limit` on idle nodes

- Status: mended
- Promises: P27, P50
- Tests: SmallQueryTest

## How it showed

A continuation whose first row had 250 bytes and 20,000 matches always gave `limit`. So did the first query to 60 peers on one node, each with 1,000 facts written as rules. This breaks P27, P50 of [the promises](../../acceptance/promises.md).

## Cause

One expansion's joined answers passed 4 MiB in one batch (`Reporter`), and all the plans for one batch of calls counted against one limit (`SliceFuel`).

## Fix

`Outbox` closes a batch at 2 MiB and begins another. A report takes one batch for each node. The rest counts as left-over work, and the site makes nothing more until it has gone. A `complete` entry speaks only of its own batch, so it is left out after a split, and the caller waits for its level's release.

The limit on steps is for each peer, and a site stops reading a batch for a slice once its calls have cost much.

## Test

`SmallQueryTest.oneStepMayMakeMoreThanAFrameHolds` and `thePlansOfOneNodesPeersAreNotAddedUp` fail without the fix. The review's case passes.

## Cost

What one step makes must still fit in the query's memory. One step that calls many peers on its own node may plan for each of them before it gives way.

## Attempts to break it

A reviewer who did not write the fix put negations and counts behind an answer of three batches, delivered those in random orders, and lost each in turn while the origin released at every step.
No answer was wrong, and no guard opened. `SplitBatchTest` holds these.

Later, a tester who did not write the fix joined two rows of 4 kB with 20,000 matches each on real nodes, and got all 40,000 rows. Counts over answers of 5 MB from one step were exact in the runs that [B68](B68-early-release-opens-a-negation.md#attempts-to-break-it) describes.
