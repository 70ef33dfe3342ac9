# Why a row is three times slower on real nodes

## The problem

The goal is twice the rate of an embedded Neo4j on 12 cores. We had 0.62, and a flat profile. A row took 1.6 µs in one process, and 4.5 to 5.5 on 12 real nodes with no writes.
If one cause made all the code three times slower, it would be worth more than any mending of the code. **There is no such cause, and the goal is missed.**

Unless it says otherwise, a figure is from a 32-core virtual machine (AMD EPYC) that ran nothing else, with 400 peers, 10 million facts, the standard rules and seed 811. No answer was wrong.
Real nodes were timed as two like clusters side by side, on 12 cores each.
The machine has no performance counters, and like trials differ by up to 8% within minutes. Profiles are async-profiler's, without the compilers.

## The factor, step by step

The first three lines are `EngineBenchmark`: 12 engines on one thread, 500 forms of 2,653 rows, and the median of rounds 6 to 8.

| | µs a row | factor |
|---|---|---|
| one process, alone on the machine, with 8 audits open | 1.66 | |
| the same with 96 open, as the comparison has | 1.92 | 1.16 |
| 8 open, and **twelve such processes at once**, which share nothing | 2.3 to 2.7 | **1.47** |
| both, by multiplying | 2.8 | 1.7 |
| 12 real nodes, saturated, with no writes | 4.2 to 4.9 | **1.6** |
| the same with 1,000 writes a second | 7.4 to 9.6 | **1.8** |

- **The cores are not whole.** A counting loop took 0.5 s alone, and 0.72 to 0.91 s on all 32 at once, so they behave like pairs of hardware threads.
- **They share a cache.** A dependent load took 17 ns within 4 MB, 29 within 16 MB, and 110 to 135 beyond 32 MB. Beside one more cluster, 16 MB took 115. Twelve nodes have far more than that in use.
- **The 1.6 is work that the loop does not do.** Its own code is about 60% of a real node's profile, which is near those 2.8 µs. So the row code is hardly slower there than in twelve plain processes.

| the rest of a node's CPU, with no writes | share |
|---|---|
| sockets, TLS and sleeping | 10% |
| checks of paths, at both ends | 7% |
| HTTP, without writing rows | 5% |
| the collector, and other threads of the JVM and of RocksDB | 6% |
| probes, and compaction | 6% |
| the disclosure log, and keeping first versions | 4% |

Writes alone took 3.4 of the 12 cores, and 33 context switches each. Beside audits they cost about 1.8 cores more: an audit then sends 76 to 99 frames and not 47, for witnesses' notes, and written records are worked out again.

## Suspects that were cleared

The first block was switched inside two running clusters, in trials of 4 s. Cells are ms of CPU for an audit, with the unchanged trials next to them in brackets.

| | one cluster | the other |
|---|---|---|
| narrow rounds for 600 ms, not 150 | 15.8 (15.5) | 15.6 (15.5) |
| and with up to 9,000 calls, not 1,024 | 15.3 (15.0) | 15.1 (15.5) |
| turns of 8 ms, not 2 | 13.6 (15.0) | 15.8 (15.5) |
| no worker moves to its own thread when two compete | 18.0 (16.9) | 15.6 (15.9) |
| a rest of 1 ms before each sleep, to gather frames | 15.3 (16.9) | 17.8 (15.9) |
| no probes | 16.4 (18.2) | 16.9 (15.9) |
| 32 clients; 288 | 16.8; 15.8 (15.5) | 16.5; 14.8 (15.2) |
| **allocating** 64 kB more in each visit, about 40% more in all | 17.0 (17.0) | 14.8 (14.7) |
| with writes: `SCHED_BATCH` for all threads | 24.4 (29.3, 24.2) | 26.9 (29.2, 27.6) |

| each in a JVM of its own | result |
|---|---|
| each node held to one core, with one worker and the serial collector | 410 audits a second against 634, since load is uneven, and no less CPU for each |
| Java's own inlining limits, in the loop once warm | 6.75 ms against 7.0, but nodes take minutes longer to get there |
| the parallel collector | 3 to 6% less on nodes, and 3% more in the loop. Not worth its full collections |
| no loop unrolling, unswitching or replacement on the stack (busy machine) | no change |
| two threads for the optimizing compiler at the usual priority, and a heap that can't shrink | 279 audits a second against 224 from 60 to 90 s, and then 3 to 7% more. Not taken: [its low priority](first-seconds.md) keeps the first replies on time |
| code that never reaches the optimizing compiler | 2% of samples after 200 s. One node had 220 deoptimizations in 2,818 compilations |
| [fewer methods that gather profiles](warm-up.md) | a gain in the first 90 s, and none afterwards |
| huge pages | The heap and the compiled code have them |
| admission, or the driver | No audit was refused once warm, and 11.2 of the 12 cores were busy |

## What we changed

| by itself | gain |
|---|---|
| Large answers are summed up on threads that are reused | No thread is started, or waited for, by a worker. Too small to time |
| A worker draws its random numbers in blocks | They were 0.3 to 0.5% of the CPU |

## Beside Neo4j

e8427197 had three turns on a new seed, with cheaper writes too. [The raw lines](results/one-machine/beside-neo4j-e8427197.txt) have each trial, and no answer was wrong.

The form held 448, 462 and 435 a second, and Neo4j 733, 835 and 640: **0.61, where it was 0.62.** Both rose by about a fifth since [the last comparison](one-table.md#three-turns), on another machine and seed, so we can claim no gain.
With no writes the ratio was 0.91, and both took 4.7 or 4.8 µs for a row. Writes took a third of our rate, and none of Neo4j's that we could see.

The ten guards ran once, beside a1bec9e2. Their medians lay from 25% below its to 27% above, and in no guard were all three passes more than 1% slower. None moved more than 1.4 times the facts needed.

## The roofline

Twice Neo4j is about 1,300 audits a second of 3,400 rows: 9.2 ms of CPU for each, with its share of the writes. These are estimates, from the profile's shares.

| ms for an audit, at that rate | today | at the design's floors |
|---|---|---|
| rows, and opening their peers | 9.5 | 2.0: 0.4 µs, times 1.47 for this machine |
| frames, checks, HTTP and the rest | 6 | 1.5 |
| 0.77 writes | 3 to 4 | 0.2 |
| all | 19 | **3.7**, or 3,200 a second |

So the machine allows it, but only if every line is halved. With free writes we would about equal Neo4j, and no function has more than 3.5% of what is left.
What is left to try changes the design: one process for all of a machine's peers, which would compile once and need no sockets, or records that cover a peer's whole sub-assembly, so that fewer are checked, copied and numbered.
The first would only flatter this comparison, since members do not share machines.

## Wrong guesses

- We expected allocation to empty the caches, and planned to reuse the buffers of frames and answers. Adding 40% cost nothing that we could see, so we did not.
- We expected longer turns and fuller visits to help, by running the same code for longer. Two nodes, with far fewer frames, took as long for a row as twelve (busy machine).
- We read a query's table of reached subgoals in order before each visit, to spare a wait for each slot. Its searches took 1.0% of a profile, against 0.8 without, so we took that back.
