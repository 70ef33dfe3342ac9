# B85: waiting queries call a peer `unreachable` seconds after it is back

Status: open

## How it showed

33 to 40 of 55 queries said so, 4 s or more after both copies had resumed. This breaks P32, P33 of [the promises](../../docs/promise-list.md).

## Cause

Queries that wait for a peer count against no limit (`Admissions`), so all start again together, and `Blame` keeps the name.

## Fix

None has been made. The next thing to try: bound the queries that wait.

## Test

`acceptance/cases/run.py B85` runs `overload/peer_comes_back.py`, which CI expects to fail.
