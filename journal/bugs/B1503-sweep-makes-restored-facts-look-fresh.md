# B1503: once old versions expire, a restore that gave writes up counts as a load again

- Status: mended
- Promises: P148
- Tests: caveats/sweep_makes_restored_facts_look_fresh.py

## How it showed

An independent test of the fix of B1303 found it at 8402eae0. It needs an ordinary fault (at both copies), and a feed that stays dead.

Do as in [B1303](B1303-restore-makes-old-facts-look-fresh.md), wait for `store.retention`, and restart the primary. `written_at` jumps from the backup's last write to the signature. Without the restart it did not show, since a copy remembers the last time that it told. The control, in which nothing expires, passes.

## Cause

`Retention.forgetBefore` drops the times of all versions before the end of the skip, and the last write is one of those. `ServedTimes.millisOf` then finds the next time that it has.

## Fix

The sweep keeps the time of the last write up to the oldest version.
