# B120: with 2,000 queries in flight, failover takes over 3 s

Status: open

## How it showed

On 7 cores, 3,178 of 9,821 queries took over 3 s, and the slowest took 6.95 s. On an idle machine of 32 cores the same test has passed, so it may be only capacity. This breaks P48 of [the promises](../../docs/promise-list.md).

## Cause

A fault restarts each query that it touches from the beginning, so the whole crowd's work is done again at once.

## Fix

None has been made. The test's 2,400 clients never rest and allow 30 s, so by Little's law they wait over 3 s on average, with no fault at all, wherever the cluster answers under 800 a second.
[Earlier timings](../failover.md) put the work that is done again at 0.25 to 0.4 s. So on few cores only refusing queries that would meet their deadlines could keep the 3 s.
That is an argument, and no measurement: a run on five cores was stopped after 215 s, before it had reported. Its cores were under 5% idle in nine samples of fourteen.
The next thing to try is the same crowd with no fault, on the same cores.

## Test

`acceptance/cases/run.py B120` runs `promises/failover_is_slow_in_a_crowd.py`, which CI expects to fail. It runs `tools/faults timed`, to which CI gives eight cores.
