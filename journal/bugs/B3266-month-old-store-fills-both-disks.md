# B3266: after 30 days, both copies stop again and again, with a quarter of each disk free

- Status: mended
- Promises: P300, P38
- Tests: TightDiskTest, contracts/month_old_store_fills_both_disks.py

## How it showed

An independent review of the code against outside contracts found it at 55954b78.

- Steps: default settings, and less room free than the store takes. RocksDB's clock moves on a month. Half of twelve writes failed, each copy stopped three or four times, and neither answered 4 to 7% of queries.
- Cause: `Tuning` leaves `periodic_compaction_seconds` and `ttl` unset, which means 30 days. RocksDB then rewrites the whole store, and fills the disk. Peerlog reopens it, and the merge begins again. Both copies' files are the same age.
- operations.md advises as much room again, but `disk_nearly_full` waits for a tenth, and the loop did not end by itself.

## Fix

No merge starts unless it fits, whoever asks for it, and the facts are no longer rewritten for their age. The status says `disk_nearly_full` while the largest store could not be rewritten. See [one budget for the disk](../disk-budget.md).
