# B3463: a damaged byte in a large write that is kept for a replica goes unseen

- Status: mended
- Promises: P1, P14
- Tests: FileSpoolTest

## How it showed

A reading of the code found it at 55954b78, after the same mistake in the files that queries spill to. It was not shown on real nodes.
While one of two replicas catches up, the primary keeps the parts of large writes for it in a temporary file. A byte that changed there was sent on, and the replica stored it.

## Cause

`FileSpool` had no checksum.

## Fix

It keeps each frame's CRC-32C in memory. A mismatch ends that catch-up, which then begins again.
