# B173: a survivor whose whole folder went back to before an earlier move lost acknowledged writes

Status: mended

## How it showed
A tester of the fix for [B154](B154-move-beside-an-old-disk.md) found it. The replica moved from n1 to n2, took five writes, and moved on to n3. The primary's folder then came back from a snapshot taken beside n1.
It filled n3, and both served version 2 as complete, though n2 was running with version 7. This broke P4, P14 and P43.

## Cause
The copy's record went back with its data, so it listed only n1. That node answered with version 2, and had never heard of n2. Nobody asked n2, though the placement named it.

## Fix
The record says under which placement, key and directory the copy last met a partner. When two copies meet and neither is serving, one that has served adds every former copy that the placement shows to have left since, unless the owner has signed it off.
B154's rule then waits for that copy, and demands its last place. Nothing is added if the directory is the very next one, since no other placement can have been in force.

A first attempt added every unsettled former copy at each such meeting. `MovesSimulation` showed that it waited for old keys and for machines that had already answered.

## Test
`HoldersTest.aSurvivorWhoseWholeFolderIsFromBeforeAMoveAsksTheCopyThatItMissed` fails without the fix, in either role, and with a new partner or the old one. `operator/old_machine_during_a_second_move.py` is the tester's case.
`MovesSimulation` turns back only the data, and not yet the whole folder.

## Cost
Two copies of which neither is serving may wait for more former copies. They need `--former-is-off` if the survivor has missed a key that can no longer answer: a replaced machine, a key that was changed twice, or, after other changes to the directory, a node of a placement that was signed and never in force.
`copies/PEER` is longer, and is saved at the first meeting under each placement.
