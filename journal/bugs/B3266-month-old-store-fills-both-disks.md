# B3266: after 30 days, both copies stop again and again, with a quarter of each disk free

- Status: open
- Promises: P300, P38
- Tests: contracts/month_old_store_fills_both_disks.py
- Kind: operations
- Symptom: After 30 days, both copies stop again and again, with a quarter of each disk free.

## How it showed

An independent review of the code against outside contracts found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: default settings, and less room free than the store takes. RocksDB's clock moves on a month. Half of twelve writes failed, each copy stopped three or four times, and neither answered 4 to 7% of queries.
- Cause: `Tuning` leaves `periodic_compaction_seconds` and `ttl` unset, which means 30 days. RocksDB then rewrites the whole store, and fills the disk. Peerlog reopens it, and the merge begins again. Both copies' files are the same age.
- operations.md advises as much room again, but `disk_nearly_full` waits for a tenth, and the loop did not end by itself.
- Fix: set both to 0. Let RocksDB start no merge that does not fit, and warn when the room is less than the largest store.
