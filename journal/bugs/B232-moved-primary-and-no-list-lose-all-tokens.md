# B232: every token was lost if the replica had no list while the primary moved

- Status: mended
- Promises: P39, P47, P81
- Tests: KeyringsTest, operator/moved_primary_and_restored_replica_lose_all_tokens.py

## How it showed

A tester of the fix for [B213](B213-moved-primary-and-old-disk-lose-a-token.md) found it on real nodes. The primary moved, and the replica restarted with its signed list cut short, or on a restored backup. Every token got 401, though the former primary ran and had them all. This breaks P39, P47, P81 of [the promises](../../acceptance/promises.md).

## Cause

The former primary's list was taken only if the replica had one by the same key, as proof that the former primary had itself taken over.

## Fix

The owner's word is now proof too: `owner place` records which copies it saw to have the tokens. And the second list of [B214](B214-replaced-primary-and-old-disk-lose-a-token.md) stands in for a damaged one.
By the code, a replica with no list at all still loses them if the placement does not record the former primary, as when it was out of reach or the owner said `--survivor-is-complete`.

## Test

`KeyringsTest.aFormerPrimaryHandsOverItsTokensThoughTheReplicaHasNoList` and `itAlsoStandsInForADamagedOne` fail without the fix. `operator/moved_primary_and_restored_replica_lose_all_tokens.py` is the tester's case. Its other form, with the damaged file, was run once and passed.

## Cost

No key is believed that was not believed before. The fix caused [B238](B238-old-former-primary-revives-a-token.md) and [B239](B239-old-second-list-revives-a-token.md), which are mended.
None. No key is believed that was not believed before.

## Attempts to break it

A tester who did not write the fix moved a primary on real nodes while the replica's `data/` was restored from a backup. The token worked, and a revoked one stayed refused even when the former primary's `data/` went back too.
When that node's whole folder went back, the revoked token worked at the new primary, three times of three. The replica still had the revocation, but a list that it signs itself is ignored. Before the fix the token was refused. That is [B238](B238-old-former-primary-revives-a-token.md).
