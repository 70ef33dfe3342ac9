# B175: an unconfirmed write at a former primary stops a moved peer

- Status: mended
- Promises: P38, P47
- Tests: operator/unconfirmed_write_stops_a_moved_peer.py

## How it showed
A tester of the fix for [B154](B154-move-beside-an-old-disk.md) found that one of its costs is partly needless. The primary dies with a write that got 503 and never reached the replica. The replica sees the link end, and restarts on its own disk. The primary is moved, all three nodes run, and nothing serves. Nothing is lost. This breaks P38 and P47.

## Cause
A former copy that has restarted hands over the end of its log. `Replicator.leaveIfBehindFormer` demands that place, and ignores the survivor's `Epochs.End`, which proves that the write was never confirmed.

## Fix
A former copy's log is judged by the rule for a partner's log, `Epochs.covers`. The copy hands over a `Reach`: the place that it had noted, and the end of its log with the version that it had adopted. A place is not demanded if an `End` proves that it was never confirmed, and the copy had not adopted it since.
The reaches of several former copies are kept side by side, since a place that is disproved must not hide a lower one.

## Test
`HoldersTest.aWriteThatTheSurvivorIsKnownNeverToHaveConfirmedDoesNotStopAMove` fails without the fix, and `butOneThatTheCopiesAdoptedLaterDoes` holds it to B154. `operator/unconfirmed_write_stops_a_moved_peer.py` is the tester's case.

`MovesSimulation` now lets its owner sign the former copies off for such a write only if no `End` disproves it, and for a replaced machine only if that machine is destroyed or has an empty disk.

## Cost
**Wire:** version 15, in which `Vacated` has a list of places. **Disk:** `copies/PEER` has that list too.

If both nodes die in the middle of the write, there is no `End`, and a move still waits for the owner. [Limits without a fix](../limits-without-a-fix.md) says why.

## Attempts to break it
A tester left a write unconfirmed on real nodes, let both copies adopt it, and read it. The replica then went back to the disk that had the `End` and lacked the write.
The primary was moved in one run and replaced in another. In both, the replica refused to serve, and named the missing version.
