# B15: moving the primary lost every token, or brought a revoked one back

- Status: mended
- Promises: P47, P81
- Tests: KeyringsTest, JoiningTest, PeerClientTest, security/former_primary_key_mints_owner_token.py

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

## Attempts to break it
A reviewer who did not write the fix found three holes. All are mended, with tests that failed first.

- On real nodes, an owner's folder from a backup named a primary that had since been replaced, and went on with that primary's earlier term. It skipped the takeover, and a revoked owner's token wrote again.
  The authority now refuses a term that began before the placement in force (`JoiningTest.aRestoredOwnersFolderCannotSendAPrimaryBackToItsOldTokens`).
- A new primary that first met a replica on an empty disk spent its takeover, and had no token when the real disk came back. An exchange that leaves it with no token, and shows it no former primary's list,
  no longer counts (`KeyringsTest.aNewPrimaryThatFirstMeetsAnEmptyDiskTakesOverFromTheRealOne`). A primary that has tokens from an earlier term still spends it, since the chance must not stay open unnoticed.
- A peer that was removed and came back with another primary began no new term (`JoiningTest.aRemovedPeerThatComesBackWithAnotherPrimaryBeginsANewTerm`).

A cluster of 534a749 with a moved primary and a revoked token was upgraded. The live token still wrote, and the revoked one got 401, also after two more moves of the primary.
The first of those was to a node whose old folder had not been deleted, and that node waited for an operator, as the runbook says.
