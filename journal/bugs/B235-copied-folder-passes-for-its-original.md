# B235: a copy of a node's folder, with a new key and no data, passed for its original

- Status: mended
- Promises: P4, P7
- Tests: MovesTest, operator/copied_folder_passes_for_its_original.py, operator/copied_folder_answers_for_a_removed_key.py

## How it showed

A tester found it on real nodes. The replica's folder was put on a new machine without `data/`, and asked with `--new-key`. The primary was restored from a backup. The original replica had the last write, and was not signed off. The pair answered `complete` without that write, and gave its version out again. This breaks P4, P7 of [the promises](../../acceptance/promises.md).

## Cause

A copy's record keeps the key with which its machine first held the peer, so that a change of key is not taken for a move. The copied record had that key, and the partner ceased to wait for the original.

## Fix

A copy whose key has changed since its last meeting, and whose store is empty or restored, takes its new key for its first. It then counts as a machine that replaces the old one. [B236](B236-copied-machine-passes-for-its-original.md) is what is left when the data is copied too.

## Test

`HoldersTest.aNewKeyStandsForTheOldOneOnlyWithItsData` fails without the fix. `operator/copied_folder_passes_for_its_original.py` is the tester's case.

## Cost

**Availability:** if a node changes its key and loses its data before it has met its partner again, the peer waits for the old key as for a dead machine. Its owner must sign `owner place --former-is-off`.

## Attempts to break it

A tester who did not write the fix changed the key of the primary, and of the replica, of a peer with no writes on real nodes, and it went on to take rules. With a new key and lost data at either copy, queries were complete, and writes waited until `--former-is-off` was signed. A copied folder that was restarted before it met its partner still left the peer waiting for the original.
A write was lost when the partner had lost `copies/` too, which is [B243](B243-copied-folder-does-not-wait-for-its-original.md).
