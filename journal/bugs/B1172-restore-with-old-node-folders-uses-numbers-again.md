# B1172: a restore beside old node folders uses version numbers again

- Status: mended
- Promises: P7, P20, P21
- Tests: LostWritesTest, caveats/restore_with_old_node_folders_uses_numbers_again.py

## How it showed

An independent test of the fix of B604 found it at f859535e. It needs the loss of both machines.

Back up the peer and both node folders, as the runbook says. Write, and read that version at the peer itself. Rebuild both machines from the backups. The peer serves with no signature, and its next write has that version's number. The control, in which the node folders survive, passes.

## Cause

The old folders' notes are taken to say how far the peer had got, though `peerlog restore` has marked the store as a backup.

## Fix

A note ends with the identity of its own file, which a copy lacks. If only a restored store is left, the primary skips a million, unless its note is the original and is no older than the backup. A restored replica says so at the meeting (wire version 18).

| tried first | outcome |
|---|---|
| Skip whenever no store remembers having served | It also hit old disks, and 14 tests failed |
| Skip after every restore | It works, but the ordinary restore, beside nodes that know how far the peer got, then pays for a million empty entries too |

An image of a whole disk keeps its files' identities, and is [a machine that went back](../witnesses.md#what-cant-be-detected). A second restore from the same backups skips to the same number.

That fix has been replaced by [numbers from the clock](../skipped-versions.md), which mend those too.
