# B94: a comparison does not always guard later arithmetic

Status: open

## How it showed

`?- lot(N), Twice > 0, Share = 10 / N, Twice = N * 2.` divided by zero. This breaks P58 of [the promises](../../docs/promise-list.md).

## Cause

`BodyOrder` falls back on the first safe literal, and lets an aggregate pass a guard that is waiting.

## Fix

None has been made. The next thing to try: prefer what the waiting guard needs.

## Test

`acceptance/cases/run.py B94` runs `language/guard_does_not_guard.py`, which CI expects to fail.
