# B1370: a restarted node's first queries miss their deadlines

- Status: mended
- Promises: P34, P45
- Tests: operations/restarted_node_loads_its_engine_in_a_query.py, QueryWarmUpTest, LifecycleTest, ReusedThreadsTest, promise-check/upgrade

## How it showed

CI's run of the promise check's `upgrade`, with seed 5206, failed once in three runs: one query at n2 ended with `deadline`. That history was not kept.
Under a profiler on a busy machine, cc548139 gave the same verdict twice in one run. One query allowed 1 s, and was the first at a node that had just begun to listen. The other allowed 4 s, and needed a node that had just come back.

## Cause

A node served before it had ever run a query. Its one worker then loaded about 600 classes and parsed four releases of the standard rules, with other queries waiting behind it.
Its event loop could wait for the months' names in 17 languages to load, and waited for a new thread at each write. On the scenario's full cores each had about a fifth of a core, since the compilers took 40% of all CPU time.

## Fix

A restarted node rehearses five queries before it opens its links. The optimizing compiler has a lower priority, writes reuse threads, and the months load only where a name is checked.
[The journal](../first-seconds.md) has the runs and the costs. Cores that are slow enough can still make any query late, which is B110.
