# B174: a removed peer that returns without a removed node serves nothing

- Status: mended
- Promises: P38, P47, P81
- Tests: ChangingMembersTest, operator/returning_peer_never_serves.py, operator/peer_cannot_begin_on_two_new_nodes.py, operator/replaced_primary_undoes_a_revocation.py

## How it showed
A tester of the fix for [B154](B154-move-beside-an-old-disk.md) found this regression. A peer is removed, and one of its nodes with it. It is admitted again on the other node and a new one. The removed node runs, is dismissed and stops serving, but every query and write gets 503. Nothing is lost. This breaks P38 and P47.

## Cause
A returning peer has a new number, so neither copy is serving. A removed node can only say that it has stopped, and not how far it had come, so `Replicator.departed` ignores it. From the code, `rules install --afresh` on two new nodes should wait in the same way; that was not run.

## Fix
A dismissed node now hands over what any former copy does. Its hello is followed by a `Farewell`, with the `Reach` of each peer that it held. A restarted pair serves once its log covers that, so B154's check of the survivor's disk still holds. At first the same went for a machine that was replaced, which was [B211](B211-replaced-key-vouches-for-an-old-disk.md).

The node reads its stores for this, and changes no record, since it may only be waiting for its new key. If it has lost the store of a peer that has had writes, or has not finished reading, it says that it can't tell. Its word then counts only beside a serving copy, as before.

## Test
`HoldersTest.unlessItLeftWithItsPeerAndTheSurvivorHasWhatItHad` fails without the fix. `CopiesTest.aRemovedPeerComesBackOnTheWordOfADismissedNodeIfItHasWhatThatNodeHad` does the same on real stores, with a current disk and an old one.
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

A tester broke the dismissed primary's farewell on real nodes. The replica keeps that file for ever. When the same key was the primary again and was replaced again beside an old `data/`, the first farewell passed for the second, and a revoked token made an owner's token. With the file deleted, it did not.
A removed peer came back and served without its primary, and without its replica. One whose node had once changed its key, or had been replaced, waited for the old key until the tester gave up, though it came back on its last two nodes.

## A remainder: two new nodes
A dismissed node gets no new directory, so it never dialled the two new nodes. Now a node whose copy waits for one that was removed with its peer dials it, every two seconds, at the address in the placement (`RemovedNodes`). The handshake takes the farewell, and makes no link.
`ChangingMembersTest.aNewNodeOfAPeerThatHasComeBackCallsTheOneThatWasRemovedWithIt` fails without that, and `operator/peer_cannot_begin_on_two_new_nodes.py` is the tester's case.
A copy also forgot, at each meeting, which former copies had answered, and then took no farewell. It now remembers them while the placement lasts (`HoldersTest.aFormerCopyThatHasAnsweredStaysAccountedForAfterTheNextMeeting`).
A placement has only the port for clients, so the dial goes to the next port, which is the one that `member request` asks for. If that is closed, the owner must still sign `--former-is-off`.
## A regression of this fix

A tester replaced a running primary, and turned back the replica's `data/`. The farewell let the pair serve with no word from the owner, but carried no revocations, so a revoked token wrote. This breaks P81.

A dismissed primary now signs the hashes that it has revoked, and they are part of its farewell. It may know no address of its successor, so the replica saves them in its folder and passes them on.
The new primary waits for them, or until the copies are in step, and then takes only a list that the replica has sent since. That key may have been stolen, so it can make no token in this way. [B214](B214-replaced-primary-and-old-disk-lose-a-token.md) is what that leaves.

`KeyringsTest.aDismissedPrimarysRevocationsReachItsSuccessorThroughTheReplica` and `itsSuccessorWaitsForThemUntilTheCopiesAreInStep` fail without the fix, and `operator/replaced_primary_undoes_a_revocation.py` is the tester's case. `aDismissedPrimarysKeyMakesNoToken` holds the fix to P89.

**Wire:** a part of version 15. **Disk:** `tokens/PEER.json.farewell` at the replica. Any holder of a certificate can learn the hashes of the revoked tokens, and whoever has the dismissed key can revoke tokens until its successor has taken over.
If the replaced primary is dead and the replica has restarted, requests about tokens now wait for `--former-is-off`, as queries and writes did.
