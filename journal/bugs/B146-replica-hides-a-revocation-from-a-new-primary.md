# B146: a replica's host can hide a revocation from a new primary

- Status: mended
- Promises: P81, P89
- Tests: KeyringsTest, operator/primary_moves_to_a_stranger.py

## How it showed

A reviewer of [B73](B73-former-primary-makes-an-owners-token.md) gave a new primary a list that the last one had signed before a revocation. The revoked token was live there, though the last primary was running and knew better.
This breaks P81 and P89 of [the promises](../../acceptance/promises.md).

## Cause

A new primary took its tokens from the replica alone, and nothing in a signed list shows that it is the latest.

## Fix

A new primary asks the former one which tokens are revoked (`Revocations`), and takes no list from the replica until it has the answer. It applies that answer to the list before it saves it.
The former primary answers once its own directory shows the move, and so can take no further revocation. It answers from its disk if it has restarted. This also brings over a revocation that an honest replica had missed.

The answer has only the hashes of revoked tokens. So the former host can add no token, and a node that the administrator has falsely named as the primary learns of none.

The new primary does not wait for a machine that the owner has signed off with `--former-is-off`, or that the directory no longer lists, such as one whose node has a new key. Such a primary counts as lost, like one that has lost its disk.
The replica is then the only source, as SECURITY.md says, and [we know no fix for that](../limits-without-a-fix.md). It is [B220](B220-replica-hides-a-revocation-as-the-only-source.md). An older list can also lack a token that was made later. That token is then refused, which lets nobody in.

## Test

`KeyringsTest.aReplicaCannotHideARevocationFromANewPrimary` failed without the fix, and so did `aNewPrimaryLearnsFromTheFormerOneWhatTheReplicasListLacks` and `aNewPrimaryWaitsForAFormerOneThatIsDownUntilTheOwnerSignsThatItIsOff`.
In three tests of B73 the last primary is lost, cut off or never ran. Their owner now signs that it is off, and their assertions are unchanged.

## Cost

**Wire:** one more message about tokens. While a former primary is out of reach and not signed off, a new one answers 503 to all that needs a token, and so does a replica that is new or has restarted. Before, only writes waited.
A copy that was already serving the peer goes on. Replacing a primary that never ran now needs `--former-is-off`, or the removal of its node.

## Attempts to break it

A tester who did not write the fix revoked a token on real nodes, put the replica's tokens back to before that, and moved the primary to a third node or to the replica.
The former primary was running, restarted, or down for a while. Where it still shared another peer with the new primary, the move ended well, and the revoked token got only 401 or 503, also after the new primary lost its disk.
Where the two shared no peer, a move with no fault never ended: the new primary answered 503, and so did the replica after a restart. The question goes on the lane for tokens, which was closed between such nodes. The commit before the fix made that move.

The lane is now open between a peer's nodes and a former holder, as the replication lane is. The tester's case, `operator/primary_moves_to_a_stranger.py`, failed first.

A tester who did not write that repair reran the case, which passed. In four random series of moves, swaps and restarts on real nodes, tokens were made and revoked between the steps. After each step both copies took every live token, and refused every revoked one.
