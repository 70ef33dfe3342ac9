# B246: two old lists at the replica revive a token that it holds revoked

- Status: mended
- Promises: P81
- Tests: KeyringsTest, operator/two_old_lists_revive_a_token.py

## How it showed

A tester of the fix for [B239](B239-old-second-list-revives-a-token.md) found it twice on real nodes. The primary was lost and signed off. Both of the replica's `.signed` lists were put back to before a revocation, and its other files had the revocation. The revoked token got 200 at the new primary. With a current list in the replica's own folder it got 401. In a third run the former primary's machine went back instead, and the token got 200 at the new primary and 401 at the replica. This breaks P81 of [the promises](../../acceptance/promises.md).

## Cause

A replica that has a sound list from a primary hands over only that list, and none of the revocations that it holds beside it. The fix of B239 compares the two only where a list is damaged.

## Fix

Until it has heard its primary, the replica sends the hashes that it holds revoked beside the signed list. A new primary applies them to all that it takes over. Any other primary applies them only to tokens that it gets from the replica, which could have withheld those.

## Test

`KeyringsTest.aNewPrimaryTakesTheRevocationsThatTheReplicasOldListLacks` fails without the fix. `operator/two_old_lists_revive_a_token.py` is the tester's case.

## Cost

A replica's host can revoke tokens at a new primary, once. It could already withhold them.
A primary that keeps its role and goes back in time together with both of the replica's signed lists still revives a token that it then had, as it does in [B220](../../docs/known-issues.md).
