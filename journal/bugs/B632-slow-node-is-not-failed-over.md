# B632: a very slow node that answers pings is not failed over

- Status: mended
- Promises: P34, P48
- Tests: SlowNodeTest, LivenessTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

One copy's node runs 4 ms in each 150. Three queries of 1 s all end at their deadline of 6 s, though its other copy is idle. Shown in 3 of 3 runs; the control passes. Admitted: limits.

## Cause

Only a missed ping turns a query to the other copy. Fix: when a site has taken a share of the deadline, try the other copy at the held version, and remember which was quicker.

## Fix

A node *lags* if five of its last eight pongs took 10 ms more than two round trips, by the kernel's least. An attempt that waits for such a node after 2 s, or a quarter of its time, starts over at another copy, unless that lags too. A query does so once, and only with time to redo its work.

Turning on time alone was rejected: it would restart every long query, and double the work of an overloaded cluster. The kernel's smoothed round trip was tried as the distance, and the first of three queries still missed its deadline.
A node whose pings are prompt, and whose disk alone is slow, is not noticed until [a worker is stuck](../bad-disks.md).
