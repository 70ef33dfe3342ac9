# B116: the `waiting` line comes after 2 s, and the first rows after 1 s

- Status: open
- Promises: P46, P56
- Tests: promises/waiting_and_rows_come_late.py
- Kind: overload
- Symptom: Among other queries, the first rows of a slow answer may be held until its verdict. Under load, so may its `waiting` line.
- Workaround: Do not take a second of silence for a failure.

## How it showed

That was on an idle cluster, with both copies of a supplier silent. This breaks P46, P56 of [the promises](../../acceptance/promises.md).

## Cause

`QueryCoordinator` measured a stall for each attempt, so each hedge began it again, and looked only at probes whose interval doubles. `Ticket` holds for a second any query that is waiting.

## Fix

The notice has a timer of its own. It is due 0.7 s after the query arrived, or last got further, and what a new attempt only repeats does not count.

`Ticket` now lets a lone query begin its response when its trial ends, at 0.85 s, and not a second after its start. Among other queries, one that hears nothing is still held for longer.

The first rows wait as long. Sending them in 30 ms would admit the query before its size is known, and [that can't be had together with P49](../admission.md#what-no-design-can-promise), which is the brief's.
That argument is about many queries at once. It does not show that a query which is alone at an idle cluster must wait. Sending its rows sooner has not been tried, and would expose it to [B110](B110-load-is-blamed-on-a-query.md) for longer.
Today, rows go out after 0.1 s if the query is alone at a warm origin and keeps a worker busy.

## Test

`BlameTest.theClientHearsOfASilentPeerWithinASecondHoweverOftenTheQueryStartsOver` fails without the timer. `acceptance/cases/run.py B116` runs `promises/waiting_and_rows_come_late.py`, which CI expects to fail. `AdmissionQueueTest.aLoneQueryThatHearsNothingMaySaySoWithinItsFirstSecond` fails with the longer hold. The `waiting` line now comes after 0.86 to 0.88 s, which the case accepts. The rows come with it, which it does not.

## Cost

A query that lasts wakes its coordinator every 0.7 s. Load that comes between 0.85 and 1 s can no longer get a lone query that has rows a 429.

## Booking

With [booking](../booking.md), a lone query's rows leave after 0.15 s, and the `waiting` line at once if a node is silent and there is no sign of load. Among other queries, rows are still held: silence may mean a queue, and the query must then be able to get 429.
