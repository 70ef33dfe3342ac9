# B65: the client waits on a silent node

Status: open

## How it showed

`backup` was still waiting 100 s after its node fell silent. A form with a deadline of 10 s took 63 s to move to the other copy. This breaks P97 of [the promises](../../docs/promise-list.md).

## Cause

Those requests of the client's `Copies` have no watchdog.

## Fix

None has been made. The next thing to try: give them the one that queries have.

## Test

`acceptance/cases/run.py B65` runs `operator/client_waits_on_a_silent_node.py`, which CI expects to fail.
