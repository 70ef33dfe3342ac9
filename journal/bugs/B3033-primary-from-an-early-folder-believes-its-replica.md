# B3033: a primary that is rebuilt from an early copy of its folder takes any facts from its replica

- Status: mended
- Promises: P386, P89
- Tests: operator/primary_from_an_early_folder_believes_its_replica.py, ForgedRebuildTest

## How it showed

An independent test found it on real nodes of 55954b78. A primary's folder is copied before the peer's first write. Its machine is lost, and the replica's host puts a trial cluster's backup in place of its copy. Started from that folder, the primary serves those facts as complete.

## Cause

`RebuildCheck` asked for no code while the node's own record said that the peer was new. That record is as old as the copy of the folder.

## Fix

A placement that requires codes requires them from the start. It costs one convenience: another consortium's backup must be restored at the primary, as the runbook says, or be signed for.
`aPrimaryFromACopyOfItsFolderThatIsOlderThanAnyWriteTakesNoOtherState` shows it.
