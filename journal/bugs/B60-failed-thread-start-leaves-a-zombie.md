# B60: one thread that fails to start leaves a node that does nothing

Status: open

## How it showed

Threads could not be started for a few seconds. After that, queries got 429 and writes hung for good, the status said `serving`, and SIGTERM did not end the process. This breaks P34, P38, P44 of [the promises](../../docs/promise-list.md).

## Cause

`JobRunner` and `Mailbox` mark their work as running before `execute` throws, and the error is only logged.

## Fix

None has been made. The next thing to try: halt on such an error, or start those threads at the outset.

## Test

`acceptance/cases/run.py B60` runs `transport/failed_thread_start_leaves_zombie.py`, which CI expects to fail.
