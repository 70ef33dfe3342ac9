# B114: on one core, a large ordered answer stalls other tokens' small ones

- Status: mended
- Promises: P50, P53
- Tests: SortedRowsTest, transport/one_core_summary_stalls_other_queries.py

## How it showed

While a million sorted rows were put out, another token's five-row ordered queries got 429 after their deadlines. This breaks P50, P53 of [the promises](../../acceptance/promises.md).

## Cause

`SummaryAnswer` runs on a virtual thread that never blocks, and one core means one carrier.

## Fix

A summary of more than 256 KiB of rows is put out by a platform thread of its own, which the system makes share the core. If no thread can be started, it uses a virtual one as before.

## Test

`SortedRowsTest.aLargeAnswerIsSortedOnAThreadThatGivesWayToOthers`. In the review's case, all 82 small ordered queries were complete.
The test failed without the fix.

## Cost

One thread for each large summary, while it is put out.

## Attempts to break it

A reviewer who did not write the fix ran the review's case on the merged code, and all 161 small ordered queries were complete. Backups and `/relations` kept the carrier in the same way; see [B59](B59-hung-disk-is-not-failed-over.md).
