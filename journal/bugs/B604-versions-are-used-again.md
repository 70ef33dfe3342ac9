# B604: version numbers are used again, so `as_of` gives another answer

- Status: mended
- Promises: P7, P20, P21
- Tests: LostWritesTest, BackupTest, caveats/versions_are_used_again.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

Restore a backup as the runbook says, and write. `as_of` with a version from before the restore is complete, with other rows than it first had. Shown in 3 of 3 runs; the control passes. Admitted: runbook.

## Cause

The next version followed the store's last, though the nodes knew of a higher one.

## Fix

The log [skips the numbers that were given up](../skipped-versions.md), which are then `version_gone`. That holds after a restore, `--afresh`, or the choice of the shorter of two histories.
