# B107: a crowd at restarted nodes gets replies seconds after their deadlines

Status: open

## How it showed

With 2,000 audits in a second and deadlines of 1 s, replies took up to 4.4 s. With 600 clients, about 2% came late, by up to 5.8 s. This breaks P35 of [the promises](../../docs/promise-list.md).

## Cause

A cold node reads, parses and checks each query before admission may refuse it, and `WarmUp` runs no query.

## Fix

None has been made. The next thing to try: refuse unread a query that has waited long among others, and rehearse that before listening.

## Test

`acceptance/cases/run.py B107` runs `overload/crowd_at_restart.py`, which CI expects to fail.
