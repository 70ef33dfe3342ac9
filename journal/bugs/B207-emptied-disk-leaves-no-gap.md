# B207: a disclosure log that was lost with its disk showed no gap

- Status: mended
- Promises: P92
- Tests: DisclosureLogTest, security/emptied_disk_leaves_no_gap.py

## How it showed

A tester who attacked the fix of B83 found it on real nodes. After two answers, a kill and an emptied data folder, neither copy's log had an entry or a gap. This breaks P92 of [the promises](../../acceptance/promises.md).

## Cause

A missing folder of logs was taken for a first start.

## Fix

A node whose own folder has records of copies has run before, so its new logs begin with a gap.

## Test

The tester's case failed before the fix, and passes. `DisclosureLogTest.aLogThatWasLostWithItsDiskBeginsWithAGap` covers the log's part.

## Cost

None. A machine that loses its own folder too can't know that it ran before.

`NodeTest.tokensAndDisclosuresHoldAtBothCopiesAndAcrossAnEmptyDisk` now demands the gap, beside the same two entries.
## Attempts to break it

On real nodes, a tester emptied the data folder after a kill and after an orderly stop, deleted only the folder of logs, and killed a node during its first start on an empty disk. Each left a gap. A first start and an orderly restart left none. Deleting only one peer's folder of logs by hand, after an orderly stop, left no gap.
