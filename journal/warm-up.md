# Letting only the hottest methods gather profiles, which we did not keep

## The problem

A new node costs twice as much CPU for a minute or more. [Earlier trials](jvm.md) blamed the optimizing compiler, C2, and tried making it later or smaller. But with the quick compiler alone, a node's second quarter of a minute cost 0.44 cores against 0.86, and C2 was only a quarter of that.

The rest is the code that gathers profiles for C2. HotSpot's quick compiler makes it for any method that has run 200 times, and it stays until 5,000 more calls have passed and C2 has had time. In one node's first two minutes, 7,783 methods were compiled so, and 2,818 were optimized.

## The idea

HotSpot has a second kind of quick code, which only counts calls. It uses that while C2's queue is long, and looks again every 2,048 calls. In b406c228 the launcher said:

| option | effect |
|---|---|
| `Tier3DelayOn=0`, `Tier3DelayOff=0` | A method gets the counting code whenever C2 has any work waiting |
| `Tier2InvokeNotifyFreqLog=13`, `Tier2BackedgeNotifyFreqLog=16` | It looks again only every 8,192 calls, so the hottest methods are the first to gather a profile |
| `Tier4InvocationThreshold=2000`, `Tier4CompileThreshold=8000` | A profile is ready after 2,000 calls |

## What we tried

Five clusters ran at once on the same four cores of a busy machine, so that they met the same noise. Each had two one-core nodes, restarted on 200,000 facts with no trained cache, and took 15 forms and 30 writes a second.
Cells are the cores that both nodes used. In the first 15 s all were short of CPU. **Compare only within a block.**

| | 15 to 30 s | 30 to 60 | 60 to 90 |
|---|---|---|---|
| Java's thresholds | 0.86 | 0.70 | 0.45 |
| the quick compiler three to five times later | 0.96 | 0.70 | 0.53 |
| less inlining in it | 0.84 | 0.73 | 0.48 |
| never the counting code | 0.77 | 0.74 | 0.47 |
| the quick compiler alone | 0.44 | 0.42 | 0.37 |
| *Next block:* Java's thresholds | 0.82 | 0.72 | 0.48 |
| the first line of options alone | 0.89 | 0.69 | 0.48 |
| **all three lines** | 0.82 | 0.59 | 0.43 |
| C2 four times later | 0.67 | 0.59 | 0.46 |
| *Next block:* Java's thresholds | 0.84 | 0.52 | 0.37 |
| the first two lines | 0.75 | 0.48 | 0.33 |
| **all three lines** | 0.74 | 0.45 | 0.32 |
| the same, looking every 32,768 calls | 0.56 | 0.44 | 0.33 |

Looking less often is better at first, but leaves a request's own code unoptimized for longer. Every 16,384 calls, that code had 5.8% of the samples after 220 s of saturation, against 2.9%.

Then clusters of six nodes shared 24 cores, with 5 million facts and 500 writes a second, and were saturated from their restart. The host withheld a sixth of the CPU. Cells are ms of CPU for an audit.

| | missed in the first 22 s | 44 to 66 s | to 90 | to 120 | to 150 | to 180 |
|---|---|---|---|---|---|---|
| Java's thresholds | 1,893 | 78 | 50 | 45 | 34 | 37 |
| looking every 16,384 calls | 282 | 58 | 44 | 43 | 35 | 38 |
| all three lines, but with the parallel collector | 123 | 52 | 39 | 41 | 34 | 34 |

## Why we took it back

In `EngineBenchmark`, with six processes of each kind at once, the 2,500th to 4,000th forms took 7.07 to 7.55 ms with these options, and 6.65 to 7.42 without. That is about 3%. We don't know whether it lasts.

We had hoped to give the fault tests more room. Three runs of each kind ran side by side on a quiet machine, trained, with five cores each, which is one fewer than the gate gives.

| | violations, with Java's thresholds | with the options | writes made, with Java's | with the options |
|---|---|---|---|---|
| `three-copies`, seed 5206 | 10, 5, 4 | 8, 1, 7 | 8,661, 8,649, 8,886 | 8,393, 8,303, 8,074 |
| `crash`, seed 5201 | 74, 54, 54 | 48, 43, 63 | 6,222, 6,293, 6,260 | 5,862, 5,765, 6,156 |

That is no clear gain, and 5% fewer writes. A node runs for weeks, so an eighth less CPU for a minute is not worth it. Where restarts under load matter most, the options can be given in `PEERLOG_JAVA_OPTS`.

All those violations were late replies, missed deadlines or refusals, but for one. In one run of `three-copies` with the options, a verdict said that a first version was gone, where the check allows no such loss (P34 `first_version`). Its history was not kept, and we did not trace it.
