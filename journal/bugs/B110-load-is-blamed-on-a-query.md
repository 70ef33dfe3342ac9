# B110: load is blamed on a query, as `deadline` or `limit`

- Status: open
- Promises: P50
- Tests: AdmissionsTest, overload/surge_after_the_response_began.py
- Kind: overload
- Symptom: Once an answer has sent rows or lost its memory to others, or at a node that has just started, load can make it end with `deadline` or `limit`.
- Workaround: Ask again at a quiet time before you take the query for too big.

## How it showed

A query that needed 4 s of 10 ended with `deadline`, while 1,000 later audits were served, 6 times of 6. This breaks P50 of [the promises](../../acceptance/promises.md).

## Cause

A response began after 0.1 to 1 s, even with nothing to send, and the query could then no longer get 429. `RunQueue` gave it a fifth of the worker or less, as a heavy asker's.
Later queries could take its memory. And time that uploads took from the worker counted as its own work.

## Fix

It is mended for a query that has sent nothing, except in the two ways below, and made rarer for the others.

- A response begins only with its first row, or with word of a peer that is awaited. CSV and proofs never begin early.
- A heavy asker's site that has worked for 200 ms, and has used 30% of its time, is *overdue*. Such sites have twice the time of the small ones.
- Time that a worker loses to the node's other work counts as load (`Displacement`), after a query's first second. Load must take a third of a query's time before it gets 429.

What remains is a query that has sent rows, and then loses its memory or more time than that share makes up for. It still ends with `limit` or `deadline`.
A few small queries in a crowd at restarted nodes have ended with `deadline` too.
[The promise check](../results/promise-check/at-9be183f.md) points to two more causes, for queries that have sent nothing. Both were found by reading its records and the code, and no fix was tried.
Admission does not count as load the time between admitting a query and its worker's taking it up, which is seconds on a new JVM. And it lets the rows of a query go just before its deadline even if that query has lost its memory to others, so it ends with `limit`.
Counting both would turn these verdicts into late refusals.
A 200 can't be taken back, and a first row can't foresee later load, so there are two ways to mend that. Holding every answer until its verdict gives up P56 and P46, and only turns the wrong verdict into a late 429, which breaks P49 instead: see [the argument](../admission.md#what-no-design-can-promise).
Giving a query that has sent rows first claim on time and memory would let one runaway shut out the others (P54), and would not help two such queries. Neither was built, and we have not shown that no better share exists.

On warm nodes, the promise holds for a query that keeps its memory, if it has sent nothing or its share of the worker is enough.

## Test

`AdmissionQueueTest.soCanOneThatHasFoundRows` is expected to fail. `aQueryWithNothingToSendCanStillBeRefusedWhenLoadComesLater`, `DisplacementTest` and
`RunQueueTest.aSurgeOfNewcomersLeavesALongQueryThatWasAdmittedMostOfTheWorker` hold what is mended.
The review's three cases pass: the query completed 3 times of 3 in the surge and beside later queries' tables, and got 429 at its deadline beside the uploads.

## Cost

Long queries can now take two thirds of a busy worker, where they had a fifth. Together with [starved sites](../admission.md#bounding-what-is-admitted) that is three quarters.
A client gets the line of columns only with its first row. A runaway that finds no row gets 429, and not `deadline`, if load has come by its deadline.

## Booking

With [booking](../booking.md), all three queries of the case completed in one run, and two in another on a busier machine, where the third got 429. A query that has sent rows can still not be refused.
