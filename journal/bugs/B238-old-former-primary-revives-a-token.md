# B238: a former primary whose machine had gone back revived a token

- Status: mended
- Promises: P81
- Tests: KeyringsTest, operator/old_former_primary_revives_a_token.py

## How it showed

The fix of [B232](B232-moved-primary-and-no-list-lose-all-tokens.md) caused it, and its tester found it on real nodes. The primary moved, its former machine went back to before a revocation, and the replica's data was restored from a backup. The revoked token got 200, though the replica's own folder had the revocation. This breaks P81 of [the promises](../../acceptance/promises.md).

## Cause

The new primary took the former one's list on the owner's word. It ignored the replica's, which no primary had signed.

## Fix

A token that the new primary has only from such a list is taken as revoked if the replica says so, whoever signed the replica's list.

## Test

`KeyringsTest.butNoneThatTheReplicaKnowsToBeRevoked` fails without the fix. `operator/old_former_primary_revives_a_token.py` is the tester's case.

## Cost

A replica's host that lies can have those tokens revoked. Before B232 was mended it could lose them all, by sending no list.

## Attempts to break it

A tester who did not write the fix turned the former primary's machine back on real nodes and emptied the replica's `data/`, once with the replica starting last and once with the former primary starting last. The revoked token never got 200, and a live token worked at both copies.
The revoked token did work when both of the replica's signed lists were old, which is [B246](B246-two-old-lists-revive-a-token.md).
