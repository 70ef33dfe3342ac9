# B14: a replaced machine went on giving stale audits, and took revoked tokens

- Status: mended
- Promises: P14, P81
- Tests: ChangingMembersTest, MovedCopyTest, PeerClientTest

## How it showed
15 s after a certificate and a token had been revoked at the new machine, the old one gave that token a complete audit that passed the part.

## Cause
A node whose key was out was refused with words that any member could have made up, so it could not act on them.

## Fix
The authority signs a `Dismissal` for each key that leaves the directory, and lists it there. Whoever refuses that key sends it the notice, and nothing else of the directory.
The node checks it, saves it, and stops its copies; only a peer that left the consortium with it is kept. From then on its hello says that it has stopped, which is what its former partner waits for.
A node that is given a directory without its key does the same. A later directory that lists it ends this.

A machine that reaches no node can't be told. Then the peer takes no writes until its owner has signed that the machine is off (B13), and `Terms.offCopiesDigest` keeps nodes that have not heard of that out of the queries of those that have.

The client now asks the second address when the first answers 404, since that is what such a machine says.

## Test
`ChangingMembersTest.aReplacedMachineStopsServingAndSaysSo` timed out with no notice sent. `MovedCopyTest.noAnswerRestsOnANodeThatHasNotHeardThatAFormerCopyIsOff` and
`PeerClientTest.aNodeThatNoLongerHoldsThePeerIsPassedOver` failed without their parts. The case `operator/replaced_machine_answers_from_the_past` passes.

## Cost
A new frame, and a line of under 200 bytes in the directory for each of the last 2,048 keys that left. Keys that left under 534a749 have no notice. If a node's new key is published before the node has installed it,
its copies stop until it has. While a placement with `--former-is-off` spreads, queries that span nodes with and without it start over.

## Attempts to break it
A reviewer who did not write the fix broke it twice on real nodes. Both are mended, with tests that failed first, in `ChangingMembersTest` unless another class is named.

- A node that installed a new key together with news of the authority's rotation took itself for dismissed, and answered 404 from then on. It had looked for its old key in the new directory.
  It now reads its certificate first (`aNodeThatGetsANewKeyAndHearsOfARotationAtOnceGoesOnServing`).
- A node that was removed with its peer said that it had stopped, while it went on serving that peer. When the peer came back without it, writes resumed, and it stayed at the old version.
  It now says so only if it serves nothing (`aNodeThatGoesOnServingARemovedPeerDoesNotSayThatItHasStopped`). That was not enough, since the copy that came back had also forgotten its former partner.
  It now remembers those that the owner's placement names, so such writes wait for `--former-is-off` (`CopiesTest.aRemovedPeerThatComesBackWithItsFactsWaitsForTheCopyThatItLeftBehind`).
  A peer that came back on two new nodes, or from a new owner's folder, was still taken for a new one. That was B128.

These held. A node whose new key was published before it had installed it was dismissed, and took writes again afterwards, with and without a rotation. Six placements with `--former-is-off` on seven nodes
failed none of 9,943 queries between two other peers. A node that lags for long was not tried.

The original cases of B11, B12, B14 and B15 passed again after the last fixes to moves were merged.
