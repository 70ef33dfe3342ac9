# B214: a token was lost if the replica's disk goes back while the primary's machine is replaced

Status: mended

## How it showed

It is [B213](B213-moved-primary-and-old-disk-lose-a-token.md) with a primary whose key leaves the directory. The tokens that were made since the replica's disk was copied get 401. Revocations are kept. This breaks P81 of [the promises](../../docs/promise-list.md).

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
