# B202: a move never ended if its placement did not list the former copy

- Status: mended
- Promises: P47, P93
- Tests: RefusalTest, CopiesTest, operator/restored_owner_move_never_ends.py

## How it showed

A tester found it twice on real nodes: with a placement from 534a749's tools, and with one from a restored owner's folder. All nodes ran, and writes got 503 for as long as the tester waited. This breaks P47 and P93.

## Cause

The copies wait for every machine in their records, and a new primary for the former primary that the placement names. But the lanes for those questions opened only to the former copies that the placement lists.

## Fix

A node also opens them to a machine that one of its copies waits for, and to the holders of a peer that has left it. Both open them to a former primary that the placement names and does not list.

## Test

`RefusalTest.andANodeThatOurOwnRecordsSayMayStillHoldAPeer` and `aFormerPrimaryThatAPlacementInTheFirstFormatNamesMayHandOverItsTokens` fail without the fix. `CopiesTest.bothEndsOfAHandoverKnowOfItThoughThePlacementListsNoFormerCopy` checks the records. `operator/restored_owner_move_never_ends.py` is one of the tester's cases. The other needs the earlier release, and was run by hand.

## Cost

A copy's partner can name another member as a former holder, which may then open those lanes. Its frames are checked as any former copy's are. An unlisted former copy that has lost its record still needs `--former-is-off`.

## Attempts to break it

A tester had a new owner's folder move the replica while the primary's whole folder went back, and had one make the replica the primary beside a new node. Both moves ended on real nodes, with every write and token.
