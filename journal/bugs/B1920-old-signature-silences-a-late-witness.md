# B1920: an old signature lets a restore give up later writes

- Status: mended
- Promises: P41, P123, P14, P108
- Tests: caveats/old_signature_silences_a_late_witness.py, LostWritesTest

## How it showed

An independent test of the fix of [B1840](B1840-restore-silences-a-late-witness.md) found it at e4af4d8c. It needs that bug's faults, at a peer whose owner has signed for an earlier loss.

The nodes' folders are copied once, and the store is backed up after the signature. x then revokes PIN, and z's audit of DOOR fails. x is restored, gets the present directory, and serves before z is back.
DOOR passes, and nobody has signed for the revocation. It showed in 3 of 3 runs.

x stops as it should if the folders were copied after the signature, which is the control. So it does if they get the directory before `peerlog restore` runs.

## Cause

`peerlog restore` drops a stamp that the node's old directory does not have. So `Stamping.isOnOwnersWord` holds again, and the old record does not say that the copy has gone on.
`Losses.skipIfDue` then takes the old signature for a new one, and marks the skip as giving writes up. That excuses every note, also one that was made under the signed placement itself, which `Reached.isSignedFor` would not excuse.

## Fix

A signature no longer marks a skip. It excuses only the notes that were made before it, by `Reached.isSignedFor`. The same hole was open where an old node's note of a write that had been given up caused the skip.
A skip now gives writes up only if the owner begins afresh, or an operator has chosen between two histories.

## Cost

A witness that stays away until the directory has forgotten the signature can stop the peer once more, if it read further than the copy's own note went. The owner then signs again. That became [B2191](B2191-forgotten-signature-stops-a-peer-again.md).
