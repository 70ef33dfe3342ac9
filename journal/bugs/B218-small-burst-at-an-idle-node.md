# B218: an idle node refuses all but eight of a small burst of costly queries

- Status: mended
- Promises: P52
- Tests: AdmissionsTest, overload/small_burst_at_an_idle_node.py

## How it showed

A tester who attacked the admission that [fails closed](../admission.md#failing-closed) found it on real nodes. Of 20 joins that needed 2 s together and allowed 60 s, 12 got a prompt 429. 534a749 served them all, so that change caused it. This breaks P52 of [the promises](../../acceptance/promises.md).

## Cause

Queries of one size share the worker, so none has left when they are judged. With no departure seen, `Pace.backs` allows seven ahead, however long the deadline.

## Fix

**One was made, and undone.** It gave `Pace.backs` a floor of seven for each 10 s of the deadline, so that 22 were kept with the default of 30 s. The case then served all 20 joins, and the load simulation passed.
A tester who did not write it then sent 24 joins of 2 s each. With the floor, 21 were admitted, and all of them got 429 at their deadline. Without it, 8 were served and 16 refused at once.
A late refusal breaks the brief's fifth promise and wastes the work, so that is the worse bug. In its first second, that burst looks just like the one that fits.

What might mend it is to run the oldest long queries to their end first, so that some have left when the rest are judged. That has not been tried.
Short deadlines cut a burst further: of those 20 joins, 4 were served with 10 s, and 2 with 5 s. That is a cost of [B109](B109-admitted-queries-miss.md)'s rules, and is listed with it.

## Test

`overload/small_burst_at_an_idle_node.py` and `AdmissionQueueTest.soIsASmallOneWithLongDeadlinesOfWhichNoneHasEndedInItsTrial` are expected to fail. `butALongDeadlineDoesNotAdmitWorkWithoutBound` holds the other side.

## Cost

None, since nothing has changed.

## Booking

[Booking](../booking.md) mends it. A burst waits until some of it has ended, and is then booked at that cost. All 20 joins were served, twice.
