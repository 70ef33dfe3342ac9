# B236: a copy of a node's folder, with a new key and old data, passes for its original

- Status: open
- Promises: P4, P7
- Tests: operator/copied_machine_passes_for_its_original.py
- Kind: data
- Symptom: If a node's folder is copied with its data and admitted with a new key, it passes for the original. Beside a partner that has lost its data, the writes since the copying are then lost.
- Workaround: Give a new machine an empty folder, or stop the original for good before you copy it.

## How it showed

It is what the fix of [B235](B235-copied-folder-passes-for-its-original.md) leaves, and was seen on real nodes. The replica's folder is copied with its data, and the original takes a later write. The copy comes with a new key, beside a primary that is restored from a backup. The pair answers `complete` without that write. This breaks P4, P7 of [the promises](../../docs/promise-list.md).

## Cause

The copy has all that the original had, so it looks like a machine that has only changed its key. The restored primary does not know of the later write.

## Fix

None. The attempt in B235 does not reach this form, as the case shows. The two copies see just what they see after an honest change of key beside a restored primary, where the old key can never answer.
One design is left, and was not built: every change of key beside a copy that is not serving could wait for the owner's signature.

## Test

`operator/copied_machine_passes_for_its_original.py` is expected to fail.

## Cost

None.
