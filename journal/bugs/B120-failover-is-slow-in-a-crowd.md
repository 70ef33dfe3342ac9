# B120: with 2,000 queries in flight, failover takes over 3 s

Status: open

## How it showed

On 7 cores, 3,178 of 9,821 queries took over 3 s, and the slowest took 6.95 s. On an idle machine of 32 cores the same test has passed, so it may be only capacity. This breaks P48 of [the promises](../../docs/promise-list.md).

## Cause

A fault restarts each query that it touches from the beginning, so the whole crowd's work is done again at once.

## Fix

None has been made. The next thing to try: measure first whether the nodes had the capacity for that crowd.

## Test

`acceptance/cases/run.py B120` runs `promises/failover_is_slow_in_a_crowd.py`, which CI expects to fail. It runs `tools/faults timed`, to which CI gives eight cores.
