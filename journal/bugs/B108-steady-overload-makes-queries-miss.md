# B108: in a steady overload by one token, about 40% of the admitted queries miss

- Status: mended
- Promises: P49
- Tests: AdmissionsTest, overload/overload_by_one_token.py

## How it showed

On warm nodes with no fault, 2,361 queries got a late 429 and 3,393 completed. This breaks P49 of [the promises](../../acceptance/promises.md).

## Cause

A trace showed two causes. A token's `Window` grew with every cheap query, however long that had waited, until its sites filled the memory.
And the origin saw no sign of load, so it never judged its waiting queries: a heavy token's sites count in no backlog, and a running query reports a wait only once it is over.
With only the first mended, 3,900 queries waited at the origin, and more missed than before.

## Fix

- A window above four times its first size shrinks with each query that has waited at workers for over 250 ms.
- The waits of queries that have just finished are a sign of load too.
- A congested token keeps a query waiting beyond its first second only if its queue would clear in half of that query's time.
- A query that loses its memory after its first second starts again, as one whose answer has begun does, and gets 429 only when no time is left.

## Test

`AdmissionQueueTest.anOverloadByOneTokenHoldsLittleWorkAndIsRefusedInTheFirstSecond`. In the case, 2,655 of 4,622 admitted audits missed just before the fix, and none of 3,079 after it. The slowest reply fell from 10.1 s to 1.3 s.

That case, `overload/overload_by_one_token.py`, was then left out of CI for a time. When it was put back, 498 of 2,564 admitted audits got a late 429, at up to 1.5 s.
Once the event loop wrote its replies before it read more requests ([B107](B107-late-replies-after-a-restart.md)), none did, in two runs.

## Cost

None was seen: goodput in the case rose from 122 to 196 a second, of a capacity of about 250.

## Attempts to break it

A tester who did not write the fix overloaded two real one-core nodes with one token, at four times the measured capacity: at once, after 5 s of a lighter load, and with deadlines of 3 s. None of 4,235 admitted audits missed.
In one flood of costly calls to a peer on the other node, 179 of 232 admitted queries got 429 after their first second, the last after 2.7 s. That run was not repeated, and looks like the full hub of B109 and B118.

## A relapse before booking

Its case passed in earlier runs of CI, and then failed in one at 615f22a, whose admission and engine are those of 236d740. 40 of the 1,292 audits that were admitted in the overload got 429 late, within 1.9 s. None ended with `deadline`.
Other work ran on the machine's other cores at the time. The cause was not traced, and no fix was tried. The bug was open again until booking.

## Booking

[Booking](../booking.md) mends it, since a token holds only a bounded share of the deadline. In two runs of the case on a busy machine, none of 1,784 and none of 2,658 admitted audits missed.
