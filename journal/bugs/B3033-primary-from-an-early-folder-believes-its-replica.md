# B3033: a primary that is rebuilt from an early copy of its folder takes any facts from its replica

- Status: open
- Promises: P386, P89
- Tests: operator/primary_from_an_early_folder_believes_its_replica.py
- Kind: security
- Symptom: A primary that is rebuilt from an early copy of its folder takes any facts from its replica.

## How it showed

An independent test of saved data and the operator's tools found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps.** Copy the primary's folder without `data/peers/` once it has joined, before the first write. Install rules and write. Run `owner place`, which warns of nothing. Lose the primary's machine. The replica's host restores a backup of a trial cluster in place of its copy. Start the copied folder, as the runbook's "A machine is lost for good" says.
- **Result.** The primary serves the other facts as complete. Nobody signs anything, and `peerlog status` exits with 0. The table of exceptions in membership.md (B3224) does not have this case.
- **Cause.** `RebuildCheck.needsCode` is false while the node's own record says `FOUNDING` or `UNWRITTEN` and it has one key. That record is as old as the copy of the folder. `RebuildCheck.begin` then checks nothing.
- **Fix.** Require the code from a replica whenever the placement has keys. The exception serves only a new peer whose first backup is restored at the replica, and the runbook already says to restore that at the primary.
- **Seen:** 2 of 2 runs. With the folder copied after the first write, the primary refuses the replica.
