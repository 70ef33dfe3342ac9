# B63: a query hangs if a node that it had only checked restarts

- Status: mended
- Promises: P22, P34
- Tests: CheckedNodeTest

## How it showed

A node answered a check on a stale path, restarted, and was first called afterwards. The query waited until its deadline, and blamed that node's peer.

## Cause

The loss of a node that was only checked ends no attempt. The origin had heard from it, and so left the terms out of the next bundle, which the new process dropped.

## Fix

Every bundle for a node that has been checked carries the terms. If the node has restarted, its report shows a new site, and the query starts over.

## Test

`CheckedNodeTest` ended with `d deadline` on the old engine. `engine/restart_of_a_checked_node_hangs_query.py` passes unchanged.

## Cost

The terms, usually some tens of bytes, in each such bundle.

## Attempts to break it

A reviewer who did not write the fix restarted the checked node at 58 moments of a query, in the engine's harness: once, twice, and with a write. The later call was relayed, direct, or under a negation. All 522 runs were complete and right.
