# B63: a query hangs if a node that it had only checked restarts

Status: open

## How it showed

The node answered a check on a stale path, restarted, and was then called. The verdict came at the deadline, and blamed that node's peer, which was serving. This breaks P22, P34 of [the promises](../../docs/promise-list.md).

## Cause

The loss of a checked node ends no attempt. `Attempt` leaves out the terms, and the new process drops the bundle silently.

## Fix

None has been made. The next thing to try: always send the terms to a node that was only checked.

## Test

`acceptance/cases/run.py B63` runs `engine/restart_of_a_checked_node_hangs_query.py`, which CI expects to fail.
