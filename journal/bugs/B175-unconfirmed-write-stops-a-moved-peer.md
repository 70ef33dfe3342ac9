# B175: an unconfirmed write at a former primary stops a moved peer

Status: open

## How it showed
A tester of the fix for [B154](B154-move-beside-an-old-disk.md) found that one of its costs is partly needless. The primary dies with a write that got 503 and never reached the replica. The replica sees the link end, and restarts on its own disk. The primary is moved, all three nodes run, and nothing serves. Nothing is lost. This breaks P38 and P47.

## Cause
A former copy that has restarted hands over the end of its log. `Replicator.leaveIfBehindFormer` demands that place, and ignores the survivor's `Epochs.End`, which proves that the write was never confirmed.

## Fix
None was tried, for lack of time. `Vacated` and the copy's record would need the noted place and the adopted version beside the end, so that the proof of `Epochs.covers` applies.

## Test
`operator/unconfirmed_write_stops_a_moved_peer.py` is expected to fail.

`MovesSimulation` lets its owner sign the former copies off in this case. It once did so on the message's text alone. It now demands that no copy serves, and that the place is the end of the log of a copy that was not serving when it left, was never acknowledged, and is missing at the copy that demands it.
Once this bug is mended, it should also demand that no `End` disproves the write.

## Cost
None so far.
