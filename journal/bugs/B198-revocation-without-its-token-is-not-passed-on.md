# B198: a revocation that had outlived its token was not passed on

- Status: mended
- Promises: P81
- Tests: KeyringsTest, operator/restore_and_move_back_undo_a_revocation.py

## How it showed

A tester of the operator's tools found it. The primary moves, a token is revoked, both copies lose `data/` and are restored, and the primary moves back. The revoked token wrote again, though both copies had its hash in `tokens/PEER.json.revoked`. This breaks P81 of [the promises](../../acceptance/promises.md).

## Cause

A copy told others only of the tokens that it had. A hash whose token was lost was in neither the signed list nor the answer to a new primary, and a new primary forgot each hash for which it had no token. The earlier primary still had the token as a live one.

## Fix

A copy passes on every hash that it knows to be revoked, and keeps every one that it is given by a primary. In a list, such a hash is a tombstone: a revoked token with no name. So it also arrives if the former primary is signed off, has become the replica, or has had another successor. An owner's listing does not show tombstones.

## Test

`KeyringsTest.aRevocationThatOutlivedBothDisksReachesAnEarlierPrimary` fails without the fix in each of those four ways, and so does `operator/restore_and_move_back_undo_a_revocation.py`.

## Cost

No format changes. Tombstones fill only the room that tokens leave among a list's 40,000 entries.

## Attempts to break it

A tester moved the primary on real nodes, revoked a token, deleted `data/tokens/` at both copies, and moved the primary back. The token stayed revoked at both, and the owner's token wrote.
