# B3267: the sweep of expired versions fills both disks, and stops both copies

- Status: mended
- Promises: P300, P38
- Tests: TightDiskTest, contracts/sweep_of_old_versions_fills_both_disks.py

## How it showed

An independent review of the code against outside contracts found it at 55954b78.

- Steps: the same, with `store.retention = 60s`. The copies stopped eight or nine times. By default a sweep is due every four days from day 30, and is retried hourly.
- Cause: `Retention.forgetBefore` calls `mergeAll` without asking `DiskReserve`, and clears its marks only afterwards.

## Fix

The versions expire on time, but the sweep starts only if its merge would fit, and stops if the room goes. It stays owed, and each pass tries it again. The status says so meanwhile. See [one budget for the disk](../disk-budget.md).
