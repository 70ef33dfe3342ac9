# B3: a flipped bit in the middle of a log silently deletes the later writes

- Status: mended
- Promises: P1, P41
- Tests: LogDamageTest, CrashTest

## How it showed

After one bit flipped at the primary, beside an empty replica, both served 20 of 200 facts. Nothing was logged, and the 179 sound later records were deleted.

## Cause

RocksDB's point-in-time recovery takes the first bad checksum for the end of the log.

## Fix

As for [B2](B2-zeroed-page-left-a-hole.md). The store is set aside with its log unchanged, and beside an empty partner both copies stop in `conflict`.

## Test

`LogDamageTest.aFlippedBitInAnyByteOfAWriteThatAnotherFollowsIsDamage` opened the store without the fix. `aLastWriteThatAPowerCutToreIsDropped` holds the other side. The case `storage/damaged_log_beside_empty_disk.py` passes.

`CrashTest.aHoleBetweenTwoLogsGivesTheStateBeforeIt` required this bug's behaviour for a log that has lost its end while a later log has synced writes. It is now `aHoleBetweenTwoLogsIsDamage`, and requires a refusal with both logs kept.

## Cost

A copy with such damage is rebuilt whole, where it used to fetch only the later writes.

## Attempts to break it

A reviewer who did not write the fix found that it remained for a log of 534a749, and mended that; see [B2](B2-zeroed-page-left-a-hole.md#attempts-to-break-it). With such a log flipped beside an empty partner, both real nodes now stop in `conflict`.

On real nodes, the last write was flipped, or the log was cut in half or deleted, beside an empty or an old partner. All five runs ended in `conflict`, with no answer. A log cut in half beside a sound partner was filled again.

`CrashTest.aHoleBetweenTwoLogsIsDamage` has the same steps as the test that it replaced, which required that nine synced writes be dropped in silence. It is stricter.
