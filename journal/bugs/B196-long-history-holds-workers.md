# B196: one fact's long history held a worker for seconds

Status: mended

## How it showed

A tester who played a hostile partner found it on real nodes. One fact came and went in 20 million versions. While four clients asked for it, all 11 queries of another peer on that node got 429. An honest fact that changes eight times a second gets such a history in a month. This breaks P54, P90 of [the promises](../../docs/promise-list.md).

## Cause

A page read all of one fact's events in one step, which can't be paused.

## Fix

After 64 KiB of one fact's events, `HistorySkipper` seeks past those that the page's versions don't need. All seeks are in one view of the database, so a sweep can't come between them.

## Test

`LongHistoryTest.aFactThatOftenCameAndWentIsReadWithoutItsHistory` fails without the fix, and `everyVersionHasItsOwnFacts` checks the seeks against a plain model. In the tester's script, all 266 queries of the other peer then completed.

## Cost

None that we saw.
