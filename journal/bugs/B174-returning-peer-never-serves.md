# B174: a removed peer that returns without a removed node serves nothing

Status: mended

## How it showed
A tester of the fix for [B154](B154-move-beside-an-old-disk.md) found this regression. A peer is removed, and one of its nodes with it. It is admitted again on the other node and a new one. The removed node runs, is dismissed and stops serving, but every query and write gets 503. Nothing is lost. This breaks P38 and P47.

## Cause
A returning peer has a new number, so neither copy is serving. A removed node can only say that it has stopped, and not how far it had come, so `Replicator.departed` ignores it. From the code, `rules install --afresh` on two new nodes should wait in the same way; that was not run.

## Fix
A dismissed node now hands over what any former copy does. Its hello is followed by a `Farewell`, with the `Reach` of each peer that it held. A restarted pair serves once its log covers that, so B154's check of the survivor's disk still holds. The same goes for a machine that was replaced.

The node reads its stores for this, and changes no record, since it may only be waiting for its new key. If it has lost the store of a peer that has had writes, or has not finished reading, it says that it can't tell. Its word then counts only beside a serving copy, as before.

## Test
`HoldersTest.unlessItSaysHowFarItHadComeAndTheSurvivorHasThat` fails without the fix. `CopiesTest.aRemovedPeerComesBackOnTheWordOfADismissedNodeIfItHasWhatThatNodeHad` does the same on real stores, with a current disk and an old one.
In `MovesSimulation` replaced machines now hand over too. `operator/returning_peer_never_serves.py` is the tester's case.

## Cost
**Wire:** version 15, with a new frame in the handshake, of up to 4 MiB. A dismissed node can't tell who is still a member, so any holder of a certificate can learn from it the names and last versions of the peers that it held.
