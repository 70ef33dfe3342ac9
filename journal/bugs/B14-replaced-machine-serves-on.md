# B14: a replaced machine went on giving stale audits, and took revoked tokens

Status: mended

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
