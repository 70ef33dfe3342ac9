# B745: an upload fills the replica's disk, and stops that copy

- Status: mended
- Promises: P118
- Tests: WriteTest, storage/upload_fills_the_replicas_disk.py

## How it showed

An independent test of storage found it at a82eeb51. It needs an ordinary fault.

The replica's node has 150 MiB free. Upload 100 MB to a relation with two indexes. Expected: 503, with 128 MiB left and every copy serving, as when that node is the primary (the control). Got: the disk fills, and the replica is `stopped`. Writes stop until its node restarts. Shown in 3 of 3 runs; the control passes.

## Cause

only the primary's disk is checked (Comparison.java:172). Replica.java:51 applies parts unchecked. Let a replica leave, with that reason, before a part would take its reserve. Index builds check neither disk.

## Fix

See [the reserve](../disk-reserve.md). Each store checks its own disk before it takes a part, an entry, a new index or a piece of a rebuild. A replica with no room leaves the epoch with that reason, and goes on serving.
