# B145: the administrator can send a peer back to the nodes that it has left

- Status: mended
- Promises: P88
- Tests: HostileAdministratorTest

## How it showed

A reviewer played a hostile administrator against four real nodes. The owner had moved the primary and then the replica, changed the rules, and revoked an owner's token. The administrator signed a directory with the owner's first placement, under a new number for the peer.
The former replica's host helped, by emptying its node. All four nodes took that directory. The two present ones dropped their copies. The honest former primary gave a complete answer from the old rules, and took a write, both with the revoked token.
This breaks P88 of [the promises](../../acceptance/promises.md). When the replica had moved first, the former primary refused the directory.

## Cause

`KnownOwners` looked only at the peers that a directory puts on the node. So a node did not remember the placement that took a peer from it, and did not check one that would.

## Fix

A node goes on checking and remembering the placements of every peer that it has held, for as long as they are the same owner's. It has no say over another owner of a peer that lives elsewhere.

A node can't know of a placement that it was never shown, and the administrator is who carries placements. One that plans ahead can take a node out without showing it the owner's next placement, as it can remove any member. That was not run.

## Test

`HostileAdministratorTest.aPeerCannotBeSentBackToNodesThatItHasLeft` failed without the fix. With it, the three honest nodes of the attack above refused the directory, and the present two went on serving.

## Cost

A node checks one more signature when a peer that it once held is moved.
