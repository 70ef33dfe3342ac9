# B116: the `waiting` line comes after 2 s, and the first rows after 1 s

Status: open

## How it showed

That was on an idle cluster, with both copies of a supplier silent. This breaks P46, P56 of [the promises](../../docs/promise-list.md).

## Cause

By reading, `QueryCoordinator` measures a stall for each attempt, and only at probes whose interval doubles. `Ticket` holds for a second any query that is waiting.

## Fix

None has been made. The next thing to try: give the notice a timer of its own, and confirm a lone query on an idle node at once.

## Test

`acceptance/cases/run.py B116` runs `promises/waiting_and_rows_come_late.py`, which CI expects to fail.
