# B192: sixteen index builds stopped the writes of every other peer on a node

- Status: mended
- Promises: P54
- Tests: CopiesTest

## How it showed

A reviewer suspected it from the code. While sixteen copies were each in a long append, a write to a seventeenth had no reply in 30 s. This breaks P54 of [the promises](../../acceptance/promises.md).

## Cause

A copy builds an index within its turn, and all the copies of a node share sixteen threads.

## Fix

`SpareThreads` starts one more thread whenever a turn has waited from one tick to the next and none has begun. Such a thread ends after a second with no work. No more than sixteen indexes are built at once, as before, since each holds a slice of rows.

## Test

`CopiesTest.aPeerTakesWritesWhileManyOthersOnItsNodesBuildIndexes` timed out without the fix. Its appends wait for a latch, and build no real index.

## Cost

A node can have a thread for each busy copy. When twenty long turns begin at once, another peer's first write waits for about half a second, by the ticks. A seventeenth build still waits for one of the others to end.

## Attempts to break it

A tester had twenty peers on two real nodes each build four indexes of 60,000 facts at once, which took 19 s on two busy cores. Another peer's 77 writes were all acknowledged meanwhile, the slowest in 1.9 s. Counts by the newly indexed columns were right at all forty copies.
