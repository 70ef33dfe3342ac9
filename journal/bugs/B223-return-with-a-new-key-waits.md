# B223: a removed peer that comes back on its own machines waits if one has a new key

- Status: mended
- Promises: P38, P47, P93
- Tests: MovesTest, operator/return_with_a_new_key_waits.py

## How it showed

A tester of the fix for [B217](B217-returning-peer-waits-for-an-old-key.md) found it on real nodes, with no fault. The peer answered 503 for as long as the tester waited. Nothing was lost. This breaks P38, P47, P93 of [the promises](../../acceptance/promises.md).

## Cause

A returning copy begins a new record, so both copies take the old key for a third machine, which can never answer.

## Fix

A process remembers, in memory only, the key with which it last served each peer. If that key left with the peer, the returning copy answers the roll call for it. A node that was restarted in between counts as a new machine, as in any change of key.

An earlier attempt let a machine's folder speak for its old key, and was undone because it lost a write: a copy of the replica's folder answered for the original, which had the last write. A copied folder has no such process. `operator/copied_folder_answers_for_a_removed_key.py` holds that.
