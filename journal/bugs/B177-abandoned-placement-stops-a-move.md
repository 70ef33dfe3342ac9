# B177: a placement that was never admitted can stop a later move

- Status: mended
- Promises: P38, P47
- Tests: operator/abandoned_placement_stops_a_move.py

## How it showed

A tester of the fix for [B173](B173-old-machine-during-a-second-move.md) found it on real nodes. The owner signed for a machine that was never admitted. The replica later moved to another, and the primary restarted before it had filled the new copy.
All nodes ran, and queries and writes got 503. Nothing was lost. This breaks P38, P47 of [the promises](../../acceptance/promises.md).

## Cause

Since that fix, a copy that is not serving waits for each machine that the placement lists as a former copy. The owner's folder can't tell which of its placements were ever in force.

## Fix

The authority says in the directory which of a placement's former copies never held the peer, and nodes leave those out. A key is one of them if it left under a placement later than the last one in force, and neither that placement nor one that a restored owner's folder had forgotten knows of it.
The authority carries the list from one placement to the next, and through a removal.

## Test

`JoiningTest.aMachineThatWasOnlySignedForIsNoFormerCopy` fails without the fix, and `butOneIsThatARestoredOwnersFolderHadForgotten` guards the other side. `MovesSimulation` uses the authority's list. `operator/abandoned_placement_stops_a_move.py` is the tester's case.

## Cost

**Disk and wire:** a peer's line in the directory may have more words, and the authority may keep `removed/PEER.never-held`.
An administrator who lies can hide a real former copy from a survivor that has also lost or turned back its record. A key that a placement in force listed before this release still counts as a former copy's.

## Attempts to break it

A tester signed for a machine on real nodes and abandoned that placement. The machine later did hold the replica, and confirmed a write. The replica moved on while the primary's whole folder went back to before all that.
The primary took that machine's word, refused to serve, and named the missing version. This was run once. Restored folders were not tried.
