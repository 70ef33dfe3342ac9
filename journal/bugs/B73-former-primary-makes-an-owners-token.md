# B73: a former primary's host could make an owner's token at any later restart

Status: open

## How it showed
Long after the primary had moved, the replica gave it a list that the former primary's key had signed, just after a restart. The token in it replaced the rules.

## Cause
Every later placement repeated the former primary, and it was believed at the first exchange after every start.

## Fix
A former primary is believed at one exchange in a primary's term (`Takeover`). That is marked in the data folder at once, and in the node's own folder when the replica has the new primary's list.
A term begins only if the owner and the authority both say so, so a placement that was never in force opens nothing.

At that one exchange a host that has both the replica and a named key still chooses the list, since the new primary has no other source. `owner place` prints those keys, and `--drop-tokens` names none.

## Test
`KeyringsTest.aFormerPrimarysKeyMakesNoTokenOnceTheNewOneHasTakenOver` (with the disk kept, and lost) and `aPlacementThatWasNeverInForceLetsNoReplicaMakeAToken` failed without the marks.
In the case `security/former_primary_key_mints_owner_token` the frame is unchanged, and the host's token gets 401.

## Cost
Two small files for each peer whose primary has moved.

## Attempts to break it
A reviewer who did not write the fix found that the one exchange is wider than it needs to be, which keeps this bug open. A former primary stays named until `owner place` has seen its successor complete.
If the owner signs nothing until that successor is lost, it can't be asked, and both are named for the next primary. So a replica that was the primary years ago can then make an owner's token with its own key alone.
`KeyringsTest.aReplicaThatWasOnceThePrimaryMakesNoTokenWhenALaterPrimaryIsLost` shows it, and is expected to fail.

The first case still passes, and is listed with B15, so that CI goes on demanding that.

Naming only the last primary would lose every token if that one never took over, and only the replica is left to say which is so. No fix was tried. The next thing to try is to name earlier primaries only when the owner asks for it.
