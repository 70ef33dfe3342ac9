# B218: an idle node refuses all but eight of a small burst of costly queries

Status: mended

## How it showed

A tester who attacked the admission that [fails closed](../admission.md#failing-closed) found it on real nodes. Of 20 joins that needed 2 s together and allowed 60 s, 12 got a prompt 429. 534a749 served them all, so that change caused it. This breaks P52 of [the promises](../../docs/promise-list.md).

## Cause

Queries of one size share the worker, so none has left when they are judged. With no departure seen, `Pace.backs` allowed seven ahead, however long the deadline.

## Fix

It now has a floor of seven for each 10 s of the deadline. So 22 are kept with the default of 30 s, and 43 with 60 s. Nothing changes for a deadline of 10 s or less.

A burst with short deadlines is still cut, though it would fit. Of those 20 joins, 14 were served with 20 s, 4 to 17 with 10 s, and 2 with 5 s. Before the fix it was 8, 4 and 2.
The last two figures are the number of places that a worker has for long queries, one for each 2.5 s. That is a cost of [B109](B109-admitted-queries-miss.md)'s rules, and is listed with it.

## Test

`AdmissionQueueTest.soIsASmallOneWithLongDeadlinesOfWhichNoneHasEndedInItsTrial` fails without the fix, and `butALongDeadlineDoesNotAdmitWorkWithoutBound` holds the other side.
`overload/small_burst_at_an_idle_node.py` had 12 of 20 refused, and now has none.

## Cost

More is admitted without evidence, so more can miss if each query of a burst needs over 1.4 s. In eight simulated bursts of 2,000 audits with 30 s that could not fit, on seeds 701 and 702, 7,675 missed where 7,587 had.
We first added the allowance to what the pace backs, in place of making it a floor. Then 8,842 missed.
