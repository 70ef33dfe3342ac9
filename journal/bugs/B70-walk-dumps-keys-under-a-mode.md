# B70: one frame makes a peer send out most of its private keys

Status: open

## How it showed

A peer sent about 1,330 of its 2,000 private keys, in spite of a mode. It needs a rule that passes the key to that member. This breaks P65, P78 of [the promises](../../docs/promise-list.md).

## Cause

In `Walker`, any visit sets off a sweep, and each spelling of the pattern sets off another.

## Fix

None has been made. The next thing to try: never sweep a relation that has a mode, unless its owner opts in.

## Test

`acceptance/cases/run.py B70` runs `security/walk_dumps_keys_under_mode.py`, which CI expects to fail.
