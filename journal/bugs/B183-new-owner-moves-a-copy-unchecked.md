# B183: a new owner could move the good copy away from one that was down or empty

- Status: mended
- Promises: P47
- Tests: JoiningTest

## How it showed
A reviewer noted that a new owner's folder skips `Succession.checkSurvivor`. In a test, the authority took such a placement, though nobody had seen the copy that was to stay. This breaks P47.
From the code, the peer would then serve nothing until it was placed back, and writes would be lost only if the owner also signed `--former-is-off`.

## Cause
A new folder has no last placement, so it does not know that a copy is leaving.

## Fix
The authority knows. It refuses a new owner's placement that keeps only one of the two nodes, unless the owner saw that node complete, or vouches for it.

## Test
`JoiningTest.aNewOwnerMovesACopyOnlyIfItHasSeenTheOneThatStays` fails without the fix.

## Cost
A new owner who can't ask the survivor must say `--survivor-is-complete`.

## Attempts to break it
A tester stopped the primary on real nodes, and had a new owner move the replica. The authority refused that.
It took the move when the new owner had first signed for the same two nodes, and nothing served afterwards. It also took one from the first owner's folder that followed an extra placement.
With no fault at all, a move that a new owner signed took no write in 45 s, and waited for the former copy, which ran.

After the second fix, a tester stopped the primary and signed twice more for the same nodes. `owner place` refused to move the replica, also from a new owner's folder that had first signed for those nodes.

## A remainder: signing twice
`Succession.checkSurvivor` counted the leaving copy as complete only under the last placement that was signed, which it can't be while its partner is down. It now counts one that is complete under any placement.
`JoiningTest.anOwnerDoesNotSignAwayTheOnlyCopyThatIsSeenToBeComplete` fails without that. The cost is that an owner who takes away a copy that serves from the past, while the other does not serve, must say `--survivor-is-complete`.
