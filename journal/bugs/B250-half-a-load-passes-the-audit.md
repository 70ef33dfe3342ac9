# B250: half a load passed the audit

- Status: mended
- Promises: P9
- Tests: storage/sync_is_all_or_nothing.py, StagedLoadTest, LargeWriteTest, UploadFaultsIT

## How it showed

A supplier loaded a bill of 400,002 lines, in which one assembly's two lines were far apart. During the load, and after a restart of the replica had cut it off, its customer's
audit was complete with no findings. The whole file had an expired part.

## Cause

Each chunk of 32,768 rows was a version that queries could read, and one line is enough to make a bill.

## Fix

A load is one version or changes nothing; see [loads](../loads.md).
