# B19: an unacknowledged write starts the expiry of the version that is still served

- Status: mended
- Promises: P21, P34
- Tests: RetentionTest, RocksStoreTest, ModelTest, WriteTest

## How it showed

The replica died during a write, and stayed away for the retention time. The primary swept the version that it served, or swept it as soon as the replica was back.

## Cause

`Retention` marked the last version on disk, and the store learnt the served one only from readers. The review of storage had suspected this too.

## Fix

The store takes the served version from replication, through `keepLogAfter`, and marks only that. A copy that has not served since its start forgets nothing. A copy that nobody asks now goes on sweeping.

A copy goes by the version that both are known to serve, so neither gives up one that its partner still offers as the latest.

## Test

Three tests of `RetentionTest` failed without the fix, first `aWriteThatWasNeverConfirmedDoesNotExpireTheVersionThatIsServed`. The case `versions/stranded_write_expires_the_served_version.py` passes.

The sweeps in `RocksStoreTest` and `ModelTest` now say which version is served, as replication does. Their assertions are unchanged.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix found that each copy went by what it served itself. Since [B23](B23-answer-cannot-be-repeated.md) the primary is the one that is ahead. Cut off just then, it would in time sweep the version that the replica still served.
The primary now tells its store of a version only once the replica shows it. `WriteTest.neitherCopyLetsAVersionExpireWhileTheOtherStillServesIt` failed before that.

The changed sweeps of `RocksStoreTest` and `ModelTest` keep their seeds, times and assertions, and are as strict.

A second reviewer read that repair, and reran `WriteTest` and the original case, which passed. No new attack was run.
