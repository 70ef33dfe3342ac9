# B134: a partner kills a node with a catch-up's epochs, or with a checkpoint's list of contents

- Status: mended
- Promises: P38, P90
- Tests: LargeEntriesTest

## How it showed

It was found by listing [what bounds each collection](../../server/src/main/java/org/peerlog/datalog/memory/package-info.java). A store in a heap of 96 MiB ended with OutOfMemoryError on 1,200,000 empty entries that each had an epoch of their own, and on a checkpoint whose `CONTENTS` had 100 MiB.

## Cause

`Log` kept every epoch in memory, and read them all at each start. `IncomingCheckpoint` read that file whole, and listed any number of files.

## Fix

The latest 1,024 epochs are in memory, and older ones are read from the disk. A backup's list of them goes by way of a file. A checkpoint has at most 131,072 files, and its list is read only if it is about as long as it should be.

## Test

`LargeEntriesTest.anEpochForEachEntryFillsNoHeapAndEachIsRemembered`, `aCheckpointsListOfContentsIsNotReadIfItIsTooLong` and `aCheckpointHasOnlySoManyFiles` failed without the fix.

## Cost

A query `as_of` a version that is over 1,024 epochs old makes one more read. A copy of over some 500 GiB can't be sent as a checkpoint.

## Attempts to break it

A reviewer who did not write the fix ran the store's tests with one or two epochs in memory, and reopened a store that had an epoch for each entry. Nothing broke. Most of those tests use a single epoch, so this is light evidence.
