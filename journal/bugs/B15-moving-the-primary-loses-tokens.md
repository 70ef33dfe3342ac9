# B15: moving the primary lost every token, or brought a revoked one back

Status: mended

## How it showed
With a new node as the primary and the old primary as the replica, every token got 401. If the new primary had held the peer before, a revoked owner's token wrote again.

## Cause
The placement named no former primary if that node was now the replica, and took the last placement signed for the one in force. A former primary had no signed list to offer.
Besides, in the half second of a swap, the new primary confirmed revocations from the old one that it had ignored.

## Fix
A placement lists the primaries that the owner has signed for since one was last seen to have taken over. The authority refuses a new primary unless the one in force is among them, or tokens are dropped.
Each term of a primary begins a new exchange, with one `Takeover`. A replica that has no primary's list offers its own, signed. A primary ignores a partner that speaks as a primary, and a replica follows only the
list of the placement's primary.

After a swap, a revocation that is sent to the replica first now goes on to the primary with the whole token.

## Test
With the takeover as it was, four tests of `KeyringsTest` failed: `aPrimaryThatBecomesTheReplicaHandsItsTokensToANewNode`, `aPrimaryThatComesBackLearnsOfRevocationsMadeWhileItWasAway`,
`aSwapKeepsARevocationThatTheReplicaHadMissed` and `aPrimaryHearsNothingFromAPartnerThatStillTakesItselfForThePrimary`. `JoiningTest.aPrimaryThatCouldNotTakeOverTheTokensIsRefused` and
`PeerClientTest.aRevocationReachesThePrimaryThoughTheRolesHaveBeenSwapped` failed without their parts. All three cases pass, and their moves are accepted.

## Cost
The placement's format, a flag in the tokens' frame, and one check of a signature at the replica for each list.
