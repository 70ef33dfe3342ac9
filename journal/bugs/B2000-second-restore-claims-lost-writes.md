# B2000: a second restore of a whole backup is taken for lost writes

- Status: mended
- Promises: P43, P38, P40
- Tests: LostWritesTest

## How it showed

An independent test of restores found it at 9c8c6f1b. A peer is restored twice from one backup, with no write in between, and then waits for its owner.
One old disk from between the two restores also put both copies in `conflict`.

## Cause

The nodes noted the end of the first skip, and demanded it as if it were a write.

## Fix

[A skip is named after the last write](../skips-are-no-writes.md), and a log that has that write has lost nothing.
