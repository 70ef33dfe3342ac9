# B1553: `peerlog status` calls a member well whose nodes refuse the directory

- Status: mended
- Promises: P108, P202
- Tests: operations/status_of_a_node_that_refuses_the_directory.py

## How it showed

An independent test of the fix of [B813](B813-status-calls-a-cut-off-member-well.md) found it at 8402eae0.

The owner of x has a new key, and its operator has yet to delete the line. Once y's nodes have restarted, x and y are `unreachable` to each other, and `status` at x exits with 0. Shown in 2 of 2 runs; the control passes.

## Cause

`NodeFolder.offer` throws, and nothing remembers that. Unlike in [B1360](B1360-missed-rotation-is-called-well.md), the node has proof: a later directory that the authority has signed. By the code, every other peer on those nodes is cut off and called well too.

## Fix

A node remembers the latest signed directory that it has refused, logs why, and reports `directory_refused` until it takes one that is as new.
