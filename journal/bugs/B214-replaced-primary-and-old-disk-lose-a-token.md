# B214: a token was lost if the replica's disk goes back while the primary's machine is replaced

- Status: mended
- Promises: P81
- Tests: KeyringsTest, operator/replaced_primary_and_old_data_lose_a_token.py

## How it showed

It is [B213](B213-moved-primary-and-old-disk-lose-a-token.md) with a primary whose key leaves the directory. The tokens that were made since the replica's disk was copied get 401. Revocations are kept. This breaks P81 of [the promises](../../acceptance/promises.md).

## Cause

Only the dismissed machine has those tokens, and it is believed only on revocations.

## Fix

The replica now keeps the primary's signed list in its own folder as well. When it starts it takes that one, if the same primary signed it and it has all that the list in `data/` has, and more. It also stands in for a damaged one. So an old or damaged file in either place changes nothing.
No word of the dismissed machine is needed, so this also holds if that is dead. [B224](B224-replaced-primary-and-old-machine-lose-a-token.md) is what is left when both folders go back.

## Test

`KeyringsTest.aReplicaWhoseDataGoesBackStillHasThePrimarysLastList` and `operator/replaced_primary_and_old_data_lose_a_token.py` fail without the fix. `aListInTheNodesFolderCountsOnlyIfItIsSoundAndLater` holds its conditions.
The three tests and three cases of B174, B213 and B216 that turn back the replica's `data/` now delete the second list too. They would otherwise pass without their own fixes.

## Cost

**Disk:** `tokens/PEER.json.signed` is also in the replica's own folder, so a change of tokens syncs one more file there.

## Attempts to break it

A tester who did not write the fix replaced a running primary on real nodes, and restarted the replica with a fault. The token was still lost if the replica's `data/` was restored from a backup (twice), if only its list there was missing, or if it went back to before the primary's last change of key. The second list was current, and was not used. Those forms are [B530](B530-spare-list-is-not-used.md).
The fix also let a revoked token work at the new primary, twice, where all tokens had been lost before. The primary was signed off, the list in `data/` was damaged, and the second list was an old one. That is [B239](B239-old-second-list-revives-a-token.md).

The tester also took out the fixes of B174, B213 and B216 in turn. Each of the three changed tests then failed, and none of the three cases passed. But B213's case passes if only `Takeover.lastTokensOf` is taken out, since the fix of B232 covers for it. Its unit test fails.
