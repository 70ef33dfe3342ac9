# B73: a former primary's host could make an owner's token at any later restart

- Status: mended
- Promises: P89
- Tests: KeyringsTest, JoiningTest

## How it showed
Long after the primary had moved, the replica gave it a list that the former primary's key had signed, just after a restart. The token in it replaced the rules.

## Cause
Every later placement repeated the former primary, and it was believed at the first exchange after every start.

## Fix
A former primary is believed at one exchange in a primary's term (`Takeover`). That is marked in the data folder at once, and in the node's own folder when the replica has the new primary's list.
A term begins only if the owner and the authority both say so, so a placement that was never in force opens nothing.

At that exchange only one key is believed: that of the primary that was last in force. The authority names it in the directory, and the owner must have named it too. So a primary from before that one, or one that was signed for by mistake, makes no token.

If the last primary never ran, the replica has an earlier one's list, and a host that kept an earlier key could claim the same. Only the owner knows which is so. `owner place` asks the replica, and refuses to sign until the owner says
`--trust-earlier-primaries` or `--drop-tokens`. If the replica could not be asked, the new primary takes nothing from such a list, sends none in its place, and logs those two options. No token is lost while it waits.

### Why nothing can keep out the host of the primary that is being left
If that host also runs the replica, it can add a token to the list that is taken over. That gives it no power that it lacks otherwise. Until the move it is the primary, and so may do all that the owner can: it makes each token's secret, and is sent the whole owner's token
with every write. It can keep one of those, or make one more a moment before the move and show the owner a list without it. A move that keeps the tokens, as B15 demands, must keep these too, since nothing tells the host's copy of a secret from the owner's.
An owner's signature on the list would not help, for the same reason. The only remedy is to keep no token, which is `--drop-tokens`. A thief of that node's key is in the host's place, and gets the same answer.

## Test
`KeyringsTest.aFormerPrimarysKeyMakesNoTokenOnceTheNewOneHasTakenOver` (with the disk kept, and lost) and `aPlacementThatWasNeverInForceLetsNoReplicaMakeAToken` failed without the marks.
In the case `security/former_primary_key_mints_owner_token` the frame is unchanged, and the host's token gets 401.
`aReplicaThatWasOnceThePrimaryMakesNoTokenWhenALaterPrimaryIsLost`, `aPrimaryThatWasSignedForButNeverInForceChoosesNoTokens` and `tokensThatTheLastPrimaryNeverTookOverWaitForTheOwnersWord` failed while every named key was believed.

## Cost
Two small files for each peer whose primary has moved, one more key in its line of the directory, and an optional part in a placement. Replacing a primary that never ran takes one more option.

## Attempts to break it
A reviewer who did not write the first fix found that the one exchange was wider than it needed to be. A former primary stays named until `owner place` has seen its successor complete.
If the owner signed nothing until that successor was lost, both were believed. So a replica that was the primary years ago could make an owner's token with its own key alone. Believing only the last one mends that.

A second reviewer who did not write the fixes found two faults, and mended both. Each test is in `KeyringsTest`, and failed first. The original case passed before these changes.

- A peer's first primary marked nothing outside its data folder. If the owner had once signed for the replica as the primary, though that was never in force, the replica could plant an owner's token when the primary lost its disk.
  A first primary now makes the mark too, which is one more small file for each peer (`aFirstPrimaryThatLosesItsDiskBelievesNoneThatWasOnlySignedFor`).
- The wait for the owner's word stopped an honest recovery. The primary is lost, its replica is promoted and restarts, and the primary before the lost one becomes the replica. The new primary refused every request, and its log advised dropping all tokens.
  It holds the lost primary's own list, so it now knows that the other is merely old (`aReplicaThatHasTheLastPrimarysListDoesNotWaitOverAnEarlierOne`).

That a replica could hide a revocation at a takeover is [B146](B146-replica-hides-a-revocation-from-a-new-primary.md).
