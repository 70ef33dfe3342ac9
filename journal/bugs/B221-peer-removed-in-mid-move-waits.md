# B221: a peer that was removed in the middle of a move waits for its owner when it comes back

- Status: mended
- Promises: P38, P47
- Tests: operator/peer_removed_in_mid_move_waits.py

## How it showed

The author of the fix for [B217](B217-returning-peer-waits-for-an-old-key.md) saw it in the code, and it shows on real nodes. The replica is moved, and the peer is removed before its copies have heard of that. The former replica's node is removed with it. When the peer comes back it answers 503, though every machine runs. Once the owner signs `--former-is-off` it serves, and nothing is lost. This breaks P38, P47 of [the promises](../../acceptance/promises.md).

## Cause

Only the keys of the last placement count as removed with their peer ([B211](B211-replaced-key-vouches-for-an-old-disk.md)). The former replica's key is out too, and nodes can't tell it from one that was replaced because it was stolen, as in [B212](B212-replacement-beside-a-restart-waits.md).

## Fix

The removal's line in the directory lists the former copies whose nodes that same step removed, as `former=KEY`. Their farewells are believed, as their answers were until then. A key is struck off once it is admitted again, since it may next leave as a stolen one.
Release 0.2.0 reads such a word as a key that never held the peer, and so waits as before.
