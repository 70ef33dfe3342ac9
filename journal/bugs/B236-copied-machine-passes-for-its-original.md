# B236: a copy of a node's folder, with a new key and old data, passes for its original

- Status: mended
- Promises: P4, P7
- Tests: operator/copied_machine_passes_for_its_original.py, operator/copied_machine_leaves_its_original_serving.py

## How it showed

It is what the fix of [B235](B235-copied-folder-passes-for-its-original.md) leaves, and was seen on real nodes. The replica's folder is copied with its data, and the original takes a later write. The copy comes with a new key, beside a primary that is restored from a backup. The pair answers `complete` without that write. This breaks P4, P7 of [the promises](../../acceptance/promises.md).

## Cause

The copy has all that the original had, so it looks like a machine that has only changed its key. The restored primary does not know of the later write.

## Fix

A copy that has a new key and is not serving counts as a new machine, and waits for its old key (`Holders.doubtNewKey`). Only a process that was serving under the old key answers for it.

[The roll call](../roll-call.md) has since taken the place of the copies' part in this.

## Test

`operator/copied_machine_passes_for_its_original.py`, and `operator/copied_machine_leaves_its_original_serving.py`, in which no disk is lost or old.

## Cost

A node that changes its key while it is stopped needs the owner's `--former-is-off`.
