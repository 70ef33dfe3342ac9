# B214: a token is lost if the replica's disk goes back while the primary's machine is replaced

Status: open

## How it showed

It is [B213](B213-moved-primary-and-old-disk-lose-a-token.md) with a primary whose key leaves the directory. The tokens that were made since the replica's disk was copied get 401. Revocations are kept. This breaks P81 of [the promises](../../docs/promise-list.md).

## Cause

Only the dismissed machine has those tokens, and it is believed only on revocations.

## Fix

None yet. The farewell could carry the whole list, as the answer in B213 does. We did not do that, since a key is also replaced because it was stolen, and the thief could then make an owner's token after the removal.
A second copy of the signed list in the replica's own folder would mend the case in which only `data/` goes back. That was not tried, and would not help if the whole machine went back.

## Test

`operator/replaced_primary_and_old_data_lose_a_token.py` is expected to fail.

## Cost

None.
