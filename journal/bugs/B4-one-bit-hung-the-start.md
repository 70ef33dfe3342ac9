# B4: one flipped bit makes a copy's start loop for ever

- Status: mended
- Promises: P39, P44
- Tests: LogDamageTest

## How it showed

The copy stayed at "opening its store" and used a whole core, and SIGTERM did not stop the node.

## Cause

The bit made a record's type 5, on which RocksDB's reader does not return. The review suspected the same of a manifest, and so of a hostile partner's checkpoint. Both proved true.

## Fix

As for [B2](B2-zeroed-page-left-a-hole.md): RocksDB is given only records whose checksums are right and whose types a store writes. A manifest whose last record is torn is cut off there too, where it used to be called corrupt.

## Test

Without the fix, three tests of `LogDamageTest` never returned: `aRecordOfAnotherTypeDoesNotHangTheStart`, `aManifestThatHasLostAFlushIsDamage` and `aCheckpointWhoseManifestWouldHangTheReaderIsRefused`. The case `storage/one_bit_hangs_the_start.py` passes.

## Cost

See B2.

## Attempts to break it

A reviewer who did not write the fix ran the original case again, and `PowerCutTest`, which zeroes pages in the middle of records. No start hung. See [B2](B2-zeroed-page-left-a-hole.md#attempts-to-break-it) for what else broke.
