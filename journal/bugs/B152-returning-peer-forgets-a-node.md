# B152: a removed peer can come back without a node that a restored owner's folder left out

- Status: mended
- Promises: P14
- Tests: JoiningTest

## How it showed

A reviewer of [B13](B13-moved-copy-answers-from-the-past.md)'s fix saw the authority accept these steps. A placement from a restored folder leaves a former node out. The peer is removed, and comes back on two new nodes.
By the code, no copy then waits for the forgotten node, which may be cut off and still answering. This breaks P14 of [the promises](../../acceptance/promises.md). The stale answer itself was not reproduced on real nodes.

## Cause

A move may leave a node out, since the copy that stays has its own list. A return has no such copy, and was checked only against the last placement.

## Fix

When a placement forgets a node that may be serving, the authority keeps the placement that it replaces. A return is checked against those too, and so must name that node or be signed with `--former-is-off`.

## Test

`JoiningTest.aRemovedPeerDoesNotComeBackForgettingANodeThatARestoredFolderLeftOutBefore` failed without the fix.

## Cost

The authority is offline, so such a return needs the signature even if the node has long since stopped. That also goes for a peer that has left more than sixteen nodes.
**Disk:** the authority keeps those placements beside the removed peers', in `PEER.forgotten`. It knows nothing of what was forgotten under 534a749.

## Attempts to break it

A tester who did not write the fix ran the steps with the command line, and no running nodes. The node was left out through `place`, through `admit`, by a new owner's folder, and with a further placement before the removal.
Each return on two new nodes was refused, and then accepted with `--former-is-off`. With a folder that had forgotten nothing, it was accepted at once.
