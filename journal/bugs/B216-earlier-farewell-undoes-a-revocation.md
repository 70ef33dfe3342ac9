# B216: an earlier farewell passes for the present one, and a revoked token works

Status: open

## How it showed

A tester who attacked the latest repair of B174 found it on real nodes, in three of three runs. A primary was replaced, came back with the same key, and was replaced again while it was paused. The replica's `data/` went back to before a revocation. The revoked token then made an owner's token. This breaks P81 of [the promises](../../docs/promise-list.md).

## Cause

The replica never deletes `tokens/PEER.json.farewell`, and what that file signs names no term. The new primary takes it for the old one's answer, and then ignores the real one.

## Fix

None has been tried yet. The file could go once the replica has heard from its primary, and a later farewell's revocations could always count.

## Test

`operator/earlier_farewell_undoes_a_revocation.py` is expected to fail.

## Cost

None so far.
