# B249: a backup that ends at the wrong moment keeps a damaged copy from being rebuilt

- Status: mended
- Promises: P39
- Tests: StoreFolderTest, CopiesTest

## How it showed

`CopiesTest.aDiskThatIsDamagedAgainAndAgainIsNotRebuiltForEver` waited for two minutes and failed, once, with three test JVMs on two cores. It looked like a flaky test. The log said "replication failed", and the copy stayed stopped until a restart. Nothing was lost.

## Cause

A backup that finds damage deletes its checkpoint, while the rebuild clears the scratch folder that holds it. `Files.walk` throws an unchecked exception for a file that has just gone, and only `IOException` was caught.

## Fix

`StoreFolder.delete` takes a file that has gone as deleted, and throws only checked exceptions.

## Test

`StoreFolderTest` has two threads delete one folder, and fails without the fix.
