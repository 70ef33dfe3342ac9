# B1559: a backup with an unconfirmed write makes old facts look freshly loaded

- Status: mended
- Promises: P148, P202
- Tests: operations/unconfirmed_write_is_dated_at_its_restore.py

## How it showed

An independent test of the operator's tools found it at 8402eae0.

The replica hangs, a write gets 503, and the primary is backed up. Both disks are lost, and the backup is restored later. `feed_stopped` then counts from the restore. Shown in 2 of 2 runs; the control passes.
The peer also skips a million versions though both node folders are the originals, which the runbook does not lead one to expect.

## Cause

By the code, that write was never served, so the backup has no time for it, and `ServedTimes` gives it that of the restore. [B1303](B1303-restore-makes-old-facts-look-fresh.md) steps back only over skips. `written_at` has the same source.

## Fix

As for [B1502](B1502-power-cut-makes-old-facts-look-fresh.md), a write with no time of its own counts as no fresher than the one before it. Every restore now [skips](../skipped-versions.md), and the runbook says so.
