# B746: an upload's 503 says that no row was saved, and then all are

- Status: mended
- Promises: P116
- Tests: RoutesTest, storage/upload_says_no_rows_and_is_saved.py

## How it showed

An independent test of storage found it at a82eeb51. It needs an ordinary fault.

Pause the replica, and POST a CSV of two rows. It gets 503 with `"rows": 0`, which the interface defines as the number saved. Wake the replica. Expected: no rows. Got: both. A 503 may take effect (P8), but this reply can't be told from one that is sure to have saved nothing (the control). Shown in 3 of 3 runs; the control passes.

## Cause

LoadRoutes.java:159 adds `rows: 0` to every failure, also once the entry is logged. After the write is submitted, say that the outcome is unknown.

## Fix

Once the write has gone to the copies, a 503 has no `rows`, and says that the write may take effect. See [one gate](../one-gate.md).
