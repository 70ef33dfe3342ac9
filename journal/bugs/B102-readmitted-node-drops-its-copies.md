# B102: nodes that are admitted again while running drop their copies

- Status: mended
- Promises: P93
- Tests: NodeTest

## How it showed

After a removal and a new admission, both nodes answered 404 until they were restarted, and nothing said why. This breaks P93 of [the promises](../../acceptance/promises.md).

## Cause

`NodeFolder` fixes the node's number at the start.

## Fix

A node that finds its key under another number closes all its parts and starts them again, in the same process (`RunningNode`). It does so only once its folder is fit to start from, and until then logs why not.

## Test

`NodeTest.nodesThatAreAdmittedAgainWhileTheyRunServeTheirCopies` timed out without the fix. The case `operator/readmitted_node_drops_its_copy` passes.

## Cost

The node does not answer for the moment that this takes. It was serving no member before.

## Attempts to break it

A reviewer who did not write the fix reran the original case, which passed. Two real nodes were then removed and admitted again four times, under three writers and a reader at each copy: plainly, with 4 s between the installations, with the roles swapped, and with a new key for one node.
None of 13,320 acknowledged writes was lost, no complete answer lacked one, and threads and open files did not grow. Writes resumed by themselves, except with the new key, when they waited for `--former-is-off` and the status said so.
