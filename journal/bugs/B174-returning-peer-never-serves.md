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

## Attempts to break it
A tester replaced the replica's machine on real nodes, while the primary's folder went back to before an acknowledged write. Nothing was served when the dismissed node was whole, had lost its data, had an empty store, had files cut in half, or had lost its record.
Some 120 malformed or extreme farewells from a removed key, and 400 of 3.5 MB in 15 s, stopped no write or revocation at a serving pair. A farewell from a listed key changed nothing.

Three things went wrong, each at least twice:

- The primary's machine was replaced, and the replica's `data/` went back to before a revocation. The revoked token wrote. Before this fix it got 503.
- A removed key said falsely that it had never held a write, and an old disk was served without an acknowledged write. Before this fix the copies went on waiting.
- A peer that came back on two new nodes could not begin afresh in 60 s, though its dismissed node ran.
