# B243: a copy of a folder, with a new key and no data, does not wait for its original

- Status: mended
- Promises: P4, P7
- Tests: operator/copied_folder_does_not_wait_for_its_original.py

## How it showed

A tester of the fix for [B235](B235-copied-folder-passes-for-its-original.md) found it twice on real nodes. The replica's folder was copied without `data/` and given a new key. The primary lost `data/` and `copies/`, and was restored from a backup. The original replica had the last write, and was paused and not signed off. The pair answered `complete` without that write, and gave its version out again. With an empty folder on the new machine it waited. This breaks P4, P7 of [the promises](../../acceptance/promises.md).

## Cause

The copy takes its new key for its first, but does not add the old one to the machines that it waits for, and `Holders.missedKeys` leaves that key out. So the fix of B235 rests on the partner's record. A partner without one relies on the copy's, since only two newcomers ask every former copy.

## Fix

That of [B236](B236-copied-machine-passes-for-its-original.md): the copy itself waits for its old key, so the partner's record is not needed.

[The roll call](../roll-call.md) has since taken the place of the copies' part in this.

## Test

`operator/copied_folder_does_not_wait_for_its_original.py`.

## Cost

None.
