# B173: a survivor whose whole folder went back to before an earlier move lost acknowledged writes

- Status: mended
- Promises: P4, P14, P43
- Tests: MovesTest, operator/old_machine_during_a_second_move.py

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

## Attempts to break it
A tester who did not write the fix put back the survivor's whole folder on real nodes in five ways: in either role, beside a new partner or the first one, and from a time when the peer had left that node. No complete answer lacked a write, and the peer took no further write.
Four random series, of 43 moves, swaps, changes of keys and other steps in all, ran under load, often with a restart of both copies. Two began on an earlier build. None stuck or lost a write.
Two of the costs above showed: a key that was changed twice, and a placement that was signed for a machine that was never admitted. In the second, a later move by `admit` and then `place`, with a restart of the primary, left the peer with 503 until `--former-is-off`. The commit before the fix made that move.
With `Handover.leave` changed to hand over a place that never existed, `MovesSimulation` failed, as it should.
