# B224: a token is lost if the replica's whole machine goes back while the primary's is replaced

Status: open

## How it showed

It is what the fix of [B214](B214-replaced-primary-and-old-disk-lose-a-token.md) leaves. The replica's own folder goes back together with its data, and the tokens that were made since then get 401. Revocations are kept. This breaks P81 of [the promises](../../docs/promise-list.md).

## Cause

Only the dismissed machine has those tokens, and its key may have been stolen.

## Fix

None.

## Test

`operator/replaced_primary_and_old_machine_lose_a_token.py` is expected to fail.

## Cost

None.
