# Slow start

## The problem

In the promise check's `restart`, ten nodes on six cores are killed and started under 600 clients, whose queries allow 1 to 3 s. With [booking](booking.md), 587 of 817 and 593 of 758 admitted queries missed in its two rounds.
Nearly all were refusals that took over a second, and were asked in the first three seconds after a node listened.

A profile and the collector's log showed three causes.

- **Reading a query costs a new JVM about 5 ms,** and its event loop gets a ninth of a core, beside the compilers and the worker. About 200 queries come to each node in a second.
  `Crowd` waits for evidence, and reads up to 64 late queries of eight tokens before it refuses any.
- **Even an unread refusal cost about 0.7 ms,** while its code was interpreted. The rehearsal stopped after 1.5 s, which on full cores is little work.
- **The second young collection stopped the node for 0.1 to 1 s,** in its first seconds of serving. It copies the 30 MB that the start has made. In a run that logged its CPU time, the long ones were mostly the kernel's, presumably for memory that this virtual machine had not yet touched.

## What was chosen

All of it applies only to a node that has held copies before, since nobody is waiting for a new one.

1. If over 16 connections are open in its first 5 s, and a query has lain unread for 50 ms, reading queries gets a fifth of the loop's time. The rest are refused unread (`SlowStart`). That ends after 1.5 s with no such refusal, or after 15 s.
2. Admission is told, since the few queries that it sees would pass for a light load. One that allows under 6.4 s then gets 429 at 0.75 s unless it has ended.
3. The node rehearses 960 unread refusals, on eight kept connections at a time, for at most 3 s.
4. With one core, it collects its garbage before it listens. G1, which more cores use, would shrink the heap there.

## Results

Trained builds, with ten nodes on six cores. The machine's other cores were busy. Each figure is one restart of all nodes, counted until 4 to 8 s after every copy served.

| build | late refusals | answers in time | seeds |
|---|---|---|---|
| before | 1,030; 748 | 12; 20 | 5203, 5206 |
| the first change, and the signal of the second, under a profiler | 367; 296 | | 5202 |
| with up to 1,920 rehearsals in 3 s | 55; 11 | 10; 31 | 5203, 5204 |
| the same with no limit on time, which took up to 5.3 s | 120 | 12 | 5203 |
| the same in 3 s, without huge pages | 2 | 11 | 5204 |
| the first three changes | 86; 180 | 58; 126 | 5206 |
| **all four** | **0; 58; 1** | 24; 33; 56 | 5206 |

Seed 5206 ran three builds by turns on one cluster. A node listened after a median of 10.3 s, and 9.5 s before. All copies served after 15.8 s with each build.

These are whole runs of the scenario, which also count a second of the crowd before each kill.

| build | seed | admitted queries that missed | replies over a second past the deadline |
|---|---|---|---|
| before | 940207 | 587 of 817; 593 of 758 | 49 |
| the first three changes | 5205 | 155 of 311; 186 of 266 | 0 |

We first guessed that loading classes was the cost, and planned to rehearse a whole query on a made-up peer. A trained node's first queries cost its loop only about 40 ms together, so that was not built.
Turning huge pages off shortened the pauses in one run. It was not taken, since it would change the speed of every node for good.

## What is left

- **The promise still does not hold.** It allows one miss in a thousand, and one pause of a second makes fifty.
- Hardly any of that crowd is answered for ten seconds, with or without these changes. Few cold queries end within 0.75 s. Running only one or two at a time [was tried, and undone](surges.md).
- Nothing here was run with TLS for clients, whose handshakes are not rehearsed.
- A light load on 100 new machines has too few connections at each node to begin a slow start. Its late refusals were not traced.
