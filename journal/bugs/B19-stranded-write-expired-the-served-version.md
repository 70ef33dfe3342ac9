# B19: an unacknowledged write starts the expiry of the version that is still served

Status: mended

## How it showed

The replica died during a write, and stayed away for the retention time. The primary swept the version that it served, or swept it as soon as the replica was back.

## Cause

`Retention` marked the last version on disk, and the store learnt the served one only from readers. The review of storage had suspected this too.

## Fix

The store takes the served version from replication, through `keepLogAfter`, and marks only that. A copy that has not served since its start forgets nothing. A copy that nobody asks now goes on sweeping.

Each copy goes by what it serves itself. A replica that is cut off after syncing a write, and runs alone for the whole retention time, gives up the version before it, which the primary still serves and keeps.

## Test

Three tests of `RetentionTest` failed without the fix, first `aWriteThatWasNeverConfirmedDoesNotExpireTheVersionThatIsServed`. The case `versions/stranded_write_expires_the_served_version.py` passes.

The sweeps in `RocksStoreTest` and `ModelTest` now say which version is served, as replication does. Their assertions are unchanged.

## Cost

None.
