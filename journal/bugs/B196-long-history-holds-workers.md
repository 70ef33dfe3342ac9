# B196: one fact's long history held a worker for seconds

- Status: mended
- Promises: P54, P90
- Tests: LongHistoryTest

## How it showed

A tester who played a hostile partner found it on real nodes. One fact came and went in 20 million versions. While four clients asked for it, all 11 queries of another peer on that node got 429. An honest fact that changes eight times a second gets such a history in a month. This breaks P54, P90 of [the promises](../../acceptance/promises.md).

## Cause

A page read all of one fact's events in one step, which can't be paused.

## Fix

After 64 KiB of one fact's events, `HistorySkipper` seeks past those that the page's versions don't need. All seeks are in one view of the database, so a sweep can't come between them.

## Test

`LongHistoryTest.aFactThatOftenCameAndWentIsReadWithoutItsHistory` fails without the fix, and `everyVersionHasItsOwnFacts` checks the seeks against a plain model. In the tester's script, all 266 queries of the other peer then completed.

## Cost

None that we saw.

## Attempts to break it

A tester wrote about 5,900 versions to real nodes in two runs, adding and removing a few facts again and again. The facts had texts of 0 to 8,000 bytes, and shared their leading values. A second index was there from the start, a third was added midway, and the replica was killed once in each run. One run had a retention of 6 s, so that sweeps ran all the time.

Both copies were asked, with every choice of bound columns, with and without `as_of`. All 11,439 complete answers matched a plain model. Scans of buckets with long keys and many short histories took from 0.4 to 2.7 s, and from 0.4 to 3.6 s at 534a749.
