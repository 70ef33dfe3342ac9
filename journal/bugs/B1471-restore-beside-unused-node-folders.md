# B1471: a restore beside node folders from before their first start uses version numbers again

- Status: mended
- Promises: P7, P20, P21
- Tests: LostWritesTest, caveats/restore_with_early_node_folders_uses_numbers_again.py

## How it showed

An independent test of the fix of B1172 found it at 68a74ac1. It needs the loss of both copies.

Back up both node folders before they first start. Later, rebuild both machines from those, and restore the peer. It serves with no signature, and does not skip the million that the runbook promises. A later write takes the number of a lost one, and `as_of` gives a second complete answer for it. Shown in 2 of 2 runs; the control passes.

## Cause

`Primary.isRestoredBesideOldNote` needs a note at one of the nodes, and these folders have none.

## Fix

A restored peer always [goes on at the clock's number](../skipped-versions.md), with or without a note.
