# B462: a replica's own list passes for the primary's after a swap

- Status: mended
- Promises: P81
- Tests: HastyMovesTest

## How it showed

`TokenSimulation`. The roles are swapped while a newcomer's first reply is on its way. The survivor replaced its tokens with the newcomer's, which were none, or old. In a second form, a primary that had waited in doubt with no tokens said as the replica that it had them all.

## Cause

A replica with no primary's list signs its own. Only a primary checked the sender's role, and the survivor saw a list with its new primary's signature. A primary in doubt counts as current, so that its owner can get in, and its next term inherited that.

## Fix

Both copies check the sender's role. A term inherits only what was not in doubt.
