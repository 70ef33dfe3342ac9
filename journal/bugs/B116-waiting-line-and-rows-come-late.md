# B116: the `waiting` line comes after 2 s, and the first rows after 1 s

Status: open

## How it showed

That was on an idle cluster, with both copies of a supplier silent. This breaks P46, P56 of [the promises](../../docs/promise-list.md).

## Cause

`QueryCoordinator` measured a stall for each attempt, so each hedge began it again, and looked only at probes whose interval doubles. `Ticket` holds for a second any query that is waiting.

## Fix

The notice has a timer of its own. It is due 0.7 s after the query arrived, or last got further, and what a new attempt only repeats does not count.

The hold of `Ticket` remains, and delays both the first rows and that line until the query is a second old. The next thing to try: confirm a lone query on an idle node at once.

## Test

`BlameTest.theClientHearsOfASilentPeerWithinASecondHoweverOftenTheQueryStartsOver` fails without the timer. `acceptance/cases/run.py B116` runs `promises/waiting_and_rows_come_late.py`, which CI expects to fail. The `waiting` line now comes after 1.00 to 1.03 s, which the case accepts. The rows come with it, which it does not.

## Cost

A query that lasts wakes its coordinator every 0.7 s.
