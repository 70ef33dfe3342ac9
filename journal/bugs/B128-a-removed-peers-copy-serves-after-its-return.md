# B128: a removed peer's former copy answers from the past after the peer has come back

- Status: mended
- Promises: P14
- Tests: CopiesTest, JoiningTest

## How it showed
A reviewer of [B14](B14-replaced-machine-serves-on.md) removed a peer, and admitted it again on one of its nodes and a new one. It took writes, while the other former node went on serving the old version.

## Cause
A removed peer's nodes go on serving it, and a peer that comes back is taken for a new one.

## Fix
A peer that comes back takes no write while any node that held it may be serving. Four things see to that.

- A node that held it before remembers its former partners, whatever the placement says (`CopyRecords.keysFromBeforeRemoval`).
- Two copies that are both new have no list to hand each other, so they take every former copy from the placement (`Holders.meet`). Before, `rules install --afresh` on two new nodes waited for nobody.
- The authority refuses a returning peer's placement that does not name every former holder, unless it says `--former-is-off`. That is the case of a new owner's folder.
- When the peer comes back, the authority dismisses the nodes that left with it once more, with no kept peer. Each then stops serving it as soon as it reaches any member.

As with [B13](B13-moved-copy-answers-from-the-past.md), a false `--former-is-off` lets a node that is cut off answer its own clients. 534a749 kept no record of the peers that it removed, so for those the authority goes by the certificates that it issued.

## Test
Each of these failed with its part taken out: `CopiesTest.aRemovedPeerWaitsForTheCopyThatItLeftBehindEvenIfItsPlacementNamesNone` and `aRemovedPeerThatBeginsAfreshOnTwoNewNodesWaitsForItsFormerCopies`, and
`JoiningTest.aRemovedPeerDoesNotComeBackForgettingANodeThatMayStillServeIt` and `aNodeThatLeftWithItsPeerStopsServingItWhenThePeerComesBack`.

## Cost
A removed node knows only the members of its last directory, so it can't tell two new nodes that it has stopped. Their writes then wait for `--former-is-off`. So do those of a peer that begins afresh on two new nodes after any earlier move
from a machine that is gone. Whoever takes over a removed member's name must sign that its nodes are off.

## Attempts to break it

A reviewer who did not write the fix removed a peer with 534a749, upgraded its two nodes, and admitted it on two new nodes from a new owner's folder. It took a write, while a former node gave a complete answer with the old row.
The authority now treats every key that 534a749 certified for a peer as a former holder, if the peer is neither listed nor recorded as removed. `JoiningTest.aPeerThatAnEarlierReleaseRemovedDoesNotComeBackForgettingItsNodes` failed first.
So a peer for which 534a749 certified a spare node, and which was never placed, needs `--former-is-off` once.

Removing and admitting a running peer again lost no write (see [B102](B102-readmitted-node-drops-its-copies.md)). If a node comes back with a new key, writes wait for `--former-is-off`, and the status says so.
