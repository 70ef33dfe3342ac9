# B510: a retry at a replica that has just caught up is incomplete without need

- Status: mended
- Promises: P34
- Tests: SimulationTest, ThreeCopiesTest

## How it showed

`tools/simulate --three-copies` calls that verdict unjust in seed 850593. A write had skipped one replica. The primary then restarted during a query, whose retry went to that replica.
Six of 4,655 new seeds fail so too. All six pass in a model whose copies know the primary's version, and when it was written.

## Cause

A serving copy takes its own version for the one that its partner's lost readers had read. A replica that is behind so names too early a version, and the one that it catches up to is doubted.
Likewise, a copy counts a version's age from when it began to serve it, which after a restart or a catch-up is later than the write.

Both err towards doubt. To mend them, the primary would have to give the version of each loss, and the age of its own version, when two copies meet.

## Fix

When copies of three meet, each tells the other the ages of its latest 2,048 versions (wire version 18). A replica that has missed writes takes the primary's word on the version of each loss, as one that has restarted does.
