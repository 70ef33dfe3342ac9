# B1472: an old note that is copied over the node's own passes for the original

- Status: mended
- Promises: P7, P20, P21
- Tests: LostWritesTest, caveats/restore_over_node_folders_uses_numbers_again.py

## How it showed

An independent test of the fix of B1172 found it at 68a74ac1. It needs the loss of both copies.

Copy each node folder's backup over the folder, and restore the peer. It serves with no signature, and does not skip the million that the runbook promises. A later write takes the number of a lost one, and `as_of` gives a second complete answer for it. Shown in 2 of 2 runs; the control passes.

## Cause

`ReachedFile.isOriginal` goes by the file's inode and time of creation. A copy onto an existing file keeps both, and the old note names the same.

## Fix

A restored peer always [goes on at the clock's number](../skipped-versions.md). Nothing asks any more whether a note is the original.
