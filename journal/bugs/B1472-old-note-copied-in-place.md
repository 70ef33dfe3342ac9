# B1472: an old note that is copied over the node's own passes for the original

- Status: open
- Promises: P7, P20, P21
- Tests: caveats/restore_over_node_folders_uses_numbers_again.py
- Kind: answer
- Symptom: If the backups of both node folders are copied over those folders, as `cp -a` does, a restored peer uses the numbers of lost writes again.
- Workaround: Leave a node folder that has survived as it is, or move it aside before you put its backup back.

## How it showed

An independent test of the fix of B1172 found it at 68a74ac1. It needs the loss of both copies.

Copy each node folder's backup over the folder, and restore the peer. It serves with no signature, and does not skip the million that the runbook promises. A later write takes the number of a lost one, and `as_of` gives a second complete answer for it. Shown in 2 of 2 runs; the control passes.

## Cause

`ReachedFile.isOriginal` goes by the file's inode and time of creation. A copy onto an existing file keeps both, and the old note names the same.
