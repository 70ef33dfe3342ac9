# B128: a removed peer's former copy answers from the past after the peer has come back

Status: mended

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

As with [B13](B13-moved-copy-answers-from-the-past.md), a false `--former-is-off` lets a node that is cut off answer its own clients. An authority knows nothing of peers that 534a749 removed, since that release kept no record of them.

## Test
Each of these failed with its part taken out: `CopiesTest.aRemovedPeerWaitsForTheCopyThatItLeftBehindEvenIfItsPlacementNamesNone` and `aRemovedPeerThatBeginsAfreshOnTwoNewNodesWaitsForItsFormerCopies`, and
`JoiningTest.aRemovedPeerDoesNotComeBackForgettingANodeThatMayStillServeIt` and `aNodeThatLeftWithItsPeerStopsServingItWhenThePeerComesBack`.

## Cost
A removed node knows only the members of its last directory, so it can't tell two new nodes that it has stopped. Their writes then wait for `--former-is-off`. So do those of a peer that begins afresh on two new nodes after any earlier move
from a machine that is gone. Whoever takes over a removed member's name must sign that its nodes are off.
