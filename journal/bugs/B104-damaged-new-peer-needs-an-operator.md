# B104: a peer with no writes and one damaged file needs an operator

- Status: mended
- Promises: P39
- Tests: DamagedDisksTest

## How it showed

Both copies stopped in `conflict` over "version 1", which never was.

## Cause

An unreadable store can't show that it was empty.

## Fix

The node's own record, from [B8](B8-emptied-peer-passes-for-new.md), says so. A store that is set aside while that says that there has been no write counts as empty. A store that is damaged before its first meeting has no such record, and still needs an operator.

## Test

`DamagedDisksTest.anUnreadableStoreOfAPeerThatHadNoWriteNeedsNoOperator` fails without it. The original case exits with 0.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix reran the original case, which passed, and upgraded a peer with no writes from 534a749 three times, twice after a kill. It served and took its first rules each time.
