# B1172: a restore beside old node folders uses version numbers again

- Status: open
- Promises: P7, P20, P21
- Tests: caveats/restore_with_old_node_folders_uses_numbers_again.py
- Kind: answer
- Symptom: If both machines are rebuilt from backups of the peer and of their node folders, and no other node had read a later write, the lost writes' numbers are used again. `as_of` then gives another complete answer.
- Workaround: Do not ask records from after the backup again.

## How it showed

An independent test of the fix of B604 found it at f859535e. It needs the loss of both machines.

Back up the peer and both node folders, as the runbook says. Write, and read that version at the peer itself. Rebuild both machines from the backups. The peer serves with no signature, and its next write has that version's number. The control, in which the node folders survive, passes.

## Cause

The old folders' notes are taken to say how far the peer had got, though `peerlog restore` has marked the store as a backup.

A primary could skip a million whenever every store is restored or empty. But nothing tells this from the restore of a backup that lacks no write, whose versions would then jump too. That was not attempted.
