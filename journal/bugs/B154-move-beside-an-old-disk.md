# B154: one old disk during a move lost acknowledged writes

- Status: mended
- Promises: P4, P14, P43, P81
- Tests: CopiesTest, MovesTest, KeyringsTest, SimulationTest

## How it showed
A tester of the operator's tools found it. The copy that stayed got an old disk or a backup while the other was being moved. It filled the new copy, and both served version 2, though the former copy was running with version 7.
A revoked token worked again. The same loss followed when the survivor's disk was emptied as the peer moved back to a node that had never heard that it had left.

## Cause
A copy that starts checks its disk against its partner's. A move takes that partner away, and it handed over only its list of machines.

## Fix
What a leaving copy knew must reach the new pair before it serves, unless the owner has signed that the copy is off.

- The leaving node saves the last place that it knew in `copies/PEER`, and `Vacated` carries it. If the copy was not serving, a power cut may have taken its note, so it hands over the end of its log. The new simulation found that, at seed 883.
- The copies that hear it keep it in their own records until they are in step, so a disk that goes back after the handover is caught too.
- Two copies of which neither is serving open no epoch while a former copy is unanswered, or if their log lacks that place. Copies that have already been in step under this placement do not wait, and nor does `rules install --afresh`.
- A replaced machine can't say how far it had come, so its word counts only beside a serving copy.
- Each node keeps the hashes of revoked tokens in its own folder as well, so no data folder can undo a revocation.

The place is kept apart from `Epochs`. A former copy's host can therefore hold a restarted pair up until the owner signs, as it could by silence, but can't make a primary believe its replica.

## Test
`CopiesTest.aSurvivorOnAnOldDiskDoesNotServeWithoutWhatTheFormerCopyHad` and `norIfItGetsThatDiskAfterTheHandoverUnlessTheOwnerSignsTheFormerCopyOff`, `HoldersTest.theWordOfAReplacedMachineIsNotEnoughForASurvivorThatHasRestarted`,
`KeyringsTest.anOldDiskUndoesNoRevocationThoughTheReplicaIsNew`, and `MovesSimulation` with `OLD_DISKS`. Each fails with the fix taken out.

Two tests of `CopiesTest` expected a restarted survivor to serve beside a silent former copy. They now demand that it does not. `MovesSimulation` lets its owner sign the former copies off in the two new cases below, and checks every read as before.

## Cost
If the survivor restarts before the new copy is filled, queries wait for the former copy too. They wait for `--former-is-off` if that machine is dead, or if it restarted with an unconfirmed write that the survivor lacks and nothing disproves. [B174](B174-returning-peer-never-serves.md) and [B175](B175-unconfirmed-write-stops-a-moved-peer.md) took two further costs away.
`Vacated` is longer, `copies/PEER` has one more word, and `tokens/PEER.json.revoked` is new. A leaving node opens the store once more.

A revocation was still undone if the node's own folder went back together with its data, in the middle of a move of the replica. That was [B172](B172-old-machine-undoes-a-revocation.md).

## Attempts to break it
A tester who did not write the fix ran it on real nodes. With an old `data/` at the survivor, neither copy served. Step 2 of the runbook then brought back every write and a later token, and a revoked token got no answer meanwhile. A whole node's folder from after the last finished move was caught too.

Three attempts succeeded. A whole folder from before an earlier, finished move served without five acknowledged writes, and gave version 3 out again (3 of 3 runs). A removed peer that came back on one of its nodes served nothing for 45 seconds, though its removed node ran and had stopped serving (2 of 2; cbcfa3f serves). A moved primary that had died with an unconfirmed write stopped the peer once the replica had restarted, though no disk went back (2 of 2).

The recovery check of `MovesSimulation` is looser than it was. With `Handover.leave` changed to hand over a place that never existed, it passed 1000 seeds for each owner, and the earlier check did not.
