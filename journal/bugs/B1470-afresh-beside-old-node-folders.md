# B1470: beginning afresh beside old node folders uses version numbers again

- Status: mended
- Promises: P7, P20, P21
- Tests: LostWritesTest, caveats/afresh_with_old_node_folders_uses_numbers_again.py

## How it showed

An independent test of the fix of B1172 found it at 68a74ac1. It needs the loss of both copies.

Rebuild both machines from backups of their node folders, and install rules with `--afresh`. A later write takes the number of a lost one, and `as_of` gives a second complete answer for it. Shown in 2 of 2 runs; the control passes.

## Cause

`Primary.isRestoredBesideOldNote` doubts a copied note only beside a restored store. Beside empty ones, the peer goes on just above it.

## Fix

A peer that begins afresh always [goes on at the clock's number](../skipped-versions.md), whatever its notes say.
