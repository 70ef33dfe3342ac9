# B239: an old list stood in for a damaged one, and revived a token

- Status: mended
- Promises: P81
- Tests: KeyringsTest, operator/old_second_list_revives_a_token.py

## How it showed

The fixes of [B214](B214-replaced-primary-and-old-disk-lose-a-token.md) and B232 caused it, and their tester found it on real nodes. The primary was signed off, the list in the replica's `data/` was damaged, and the one in its own folder was from before a revocation. The revoked token got 200, though the replica's other files had the revocation. This breaks P81 of [the promises](../../acceptance/promises.md).

## Cause

Any sound list stood in for a damaged one.

## Fix

It does not if it has a live token that this copy holds revoked.

## Test

`KeyringsTest.aListThatLacksARevocationDoesNotStandInForADamagedOne` fails without the fix. `operator/old_second_list_revives_a_token.py` is the tester's case.

## Cost

With those faults the peer's tokens are lost, as they were before B214 was mended.

## Attempts to break it

A tester who did not write the fix added a former primary whose machine had gone back to the damaged list and the old one, on real nodes. The revoked token got 401 at both copies, and a live token worked.
With the list in `data/` old instead of damaged, the revoked token got 200, which is [B246](B246-two-old-lists-revive-a-token.md).
