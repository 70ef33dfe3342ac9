# B632: a very slow node that answers pings is not failed over

- Status: open
- Promises: P34, P48
- Tests: caveats/slow_node_is_not_failed_over.py
- Kind: operations
- Symptom: The first query that meets a very slow node, which still answers pings, can end with `deadline` although the peer's other copy is idle.
- Workaround: Ask again.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

One copy's node runs 4 ms in each 150. Three queries of 1 s all end at their deadline of 6 s, though its other copy is idle. Shown in 3 of 3 runs; the control passes. Admitted: limits.

## Cause

Only a missed ping turns a query to the other copy. Fix: when a site has taken a share of the deadline, try the other copy at the held version, and remember which was quicker.

## Fix

In part, as `SlowNodeTest` and `LivenessTest` show. A node *lags* if five of its last eight pongs took 10 ms more than two round trips, by the kernel's least. An attempt that waits for such a node after 2 s, or a quarter of its time, starts over at another copy, unless that lags too. A query does so once, and only with time to redo its work.

Turning on time alone was rejected: it would restart every long query, and double the work of an overloaded cluster. The kernel's smoothed round trip was tried as the distance, and the first of three queries still missed its deadline.
A node whose pings are prompt, and whose disk alone is slow, is not noticed until [a worker is stuck](../bad-disks.md).

## What is left

At 68b4ac7b the case showed the bug in 3 of 6 runs, on four cores each and side by side. Where the replies were read, the first of its three queries ended with `deadline`, and the others were complete. Why was not traced, and no further fix was tried.

A ping waited for a silence, and so often came just before the node's next burst. [It no longer does](../twins.md#a-late-visit). Side by side on four shared cores, the case then passed in 4 of 4 runs, against 1 of 4 before.
It stays open since the margin is thin: the first query took 3.7 to 5.4 s of its 6. It waits at least 1.5 s before it turns, and then does all its work again at a copy whose code is cold.
