# B93: an `=` that is written before a remote call is run after it

Status: open

## How it showed

`?- part(P), N > 0, U = upper(P), r@forge(U, N).` was `denied` under a mode. With no mode, it shipped 50,001 tuples for one row. This breaks P29, P65 of [the promises](../../docs/promise-list.md).

## Cause

In `BodyOrder`, arithmetic waits for any earlier comparison, even one that needs the call.

## Fix

None has been made. The next thing to try: let an `=` pass a comparison that can't be applied until after a call which that `=` feeds.

## Test

`acceptance/cases/run.py B93` runs `language/binding_is_not_passed.py`, which CI expects to fail.
