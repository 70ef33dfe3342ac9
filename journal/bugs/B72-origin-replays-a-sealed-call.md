# B72: an origin replays a sealed call

Status: open

## How it showed

It read a new fact in a new query, and the disclosure log named an honest member as the caller. This breaks P65, P87 of [the promises](../../docs/promise-list.md).

## Cause

The seal's context is the attempt XORed with the id (`Message`), so another pair gives the same.

## Fix

None has been made. The next thing to try: authenticate the two side by side.

## Test

`acceptance/cases/run.py B72` runs `security/origin_replays_sealed_call.py`, which CI expects to fail.
