# B16: trimming the log beside a background write crashes the JVM

- Status: mended
- Promises: P38
- Tests: ConcurrentWritersTest

## How it showed

The process died in RocksDB's skip list, or a sound store was called corrupt.

## Cause

With `setMemtableInsertHintPerBatch`, two writes that RocksDB applies at once seem to use one hint for both keys and range deletions.

## Fix

The option is gone. Since [B2](B2-zeroed-page-left-a-hole.md), a database's writes also take turns, so RocksDB never applies two at once.

## Test

`ConcurrentWritersTest`, which is the review's case, aborted its JVM without the fix, and passes with it. It races for 20 s, so it is tagged `long`.

## Cost

Not measured.

## Attempts to break it

A reviewer who did not write the fix ran `ConcurrentWritersTest` again on the merged code, and it passes. Nothing else was tried.
