# B121: nodes that start together on busy cores take over 20 s to serve

- Status: open
- Promises: P48
- Tests: promises/recovery_is_slow_on_busy_cores.py
- Kind: overload
- Symptom: Nodes that start together on few, busy cores can take over 20 s to serve.
- Workaround: Give each node a core, and restart one at a time.

## How it showed

The promise check killed all ten nodes of 534a749 at once, under its light load, on five cores of a machine that was busy with other work. Four nodes served again only after 20.3 to 21.6 s
(`crash`, seed 6101). Beside a second run on the same cores, it took up to 29 s (`power`, seed 6107). This breaks P48 of [the promises](../../acceptance/promises.md).
The check's [first runs](../results/promise-check/at-534a749.md) did not show it, so it may be only capacity.
The fixes of the other bugs have [probably made it worse](../results/promise-check/after-the-fixes.md#what-got-worse).

## Cause

A start waits for nothing but a core. One node alone on a core listened after 6.8 s, and had used 6.7 s of it: 2.8 s in its main thread, 2.4 s in the two compilers, and 0.8 s in the rehearsal of refusals.
It loads about 7,900 classes, and no library has over a sixth of the time. That machine was busy, and earlier starts on one core took about 4 s.

## Fix

None was found. These were tried on ten empty nodes that shared two cores, with no load, in one run each.

| | a node's CPU time until it listens | the last listens after |
|---|---|---|
| as the check runs them | 6.8 s | 34.6 s |
| the quick compiler alone | 4.9 s | 25.7 s |
| the class data of `peerlog train`, which a node makes by itself | 4.1 s | 22.2 s |

So neither is enough there, and the quick compiler alone [costs half as much CPU again](../restart.md) for ever. The promise holds while the starts that share a core need well under 20 s of it together, which is about two on that machine.

The training now includes a restart of a node that has data, and a node [uses only the cache's classes](../jvm.md#the-caches-profiles-are-turned-off). With a core each and 66 copies, trained nodes listened after 8 to 9 s, and others after 10 to 13 s.
With half a core each, under a crowd, a round of `restart` still takes over 30 s. In that start the compilers had two fifths of the CPU, and parsing each copy's rules a fifth.

The release's Bouncy Castle jars have lost their signatures. Java had kept their classes out of the cache, and checked two signatures at every start, which took 0.55 s of CPU.
That was found when `crash` with seed 5201 went over its cap of ten slow recoveries in two runs, with 11 and 12, on a machine with other work. These runs had five at a time on 32 cores, and all were within the caps:

| build | `P48 recovery`, at most 10 | `P34 missed`, at most 10 |
|---|---|---|
| 0.3.0 | 7, 8, 9 | 4, 7, 8 |
| before the change | 8, 10 | 7, 10 |
| after it | 6, 7, 7, 8, 8 | 4, 5, 7, 10, 10 |

So that part has little room on a full machine. The misses come just after all ten nodes have restarted on four cores. Equal rules are already parsed once.

## Test

`acceptance/cases/run.py B121` runs `promises/recovery_is_slow_on_busy_cores.py`, which CI expects to fail. On the four cores that CI gives it, it sees the bug. But it used to report that it was not set up, because
the scenario also missed one of its other aims. Now a slow recovery counts whatever else happened. On more cores it does not always show the bug. Its one run at 534a749 did not, and nor did `crash` with seed 6117.

A later run of seed 6101, with the ten nodes on four cores that a simulation also used for part of the time, showed it: nine nodes took over 20 s, and one of them 25.7 s.

## Cost

None, since nothing has changed.

[Slow start](../slow-start.md) has since made a restarted node listen about a second later on full cores. All copies served as soon as before.
