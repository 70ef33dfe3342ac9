# What an audit costs a hundred nodes

**The problem.** The target is 0.6 times the CPU that f03994f spends on an audit, on 100 one-core machines, kernel included. **We missed it.** Over half of such a machine's time is charged by the packet.
[Cheaper frames](frame-cost.md) saved about 8%. This note is about sending fewer, and about the rest of the process.

On 100 machines, with seed 303 and the same audits, these many cores were busy (and these many in Java). The raw lines of that run were lost, and each cell is one run.

| | 160 audits/s | 240 audits/s |
|---|---|---|
| f03994f | 38.0 (17.0) | 45.7 (19.2) |
| d6367c7, which has paths and the defences against liars, and was still learning its paths | 43.4 (21.7) | 51.8 (26.1) |
| that, with the plain loop | 39.8 (19.4) | 47.0 (22.6) |
| that, with shared rounds in place of the plain loop | 40.4 (20.7) | 47.8 (23.8) |

The other figures here are from *the model*, which is `RelayBenchmark` with 100 nodes, or from the *40 nodes* of `tools/audit-cost`. Those shared 8 cores of a machine whose load average was 35 to 85 on 32 cores, so trust their
counts more than their times.

## Where the time goes

The profile is flat. These are shares of all CPU on 40 nodes at 40 audits a second, in the third minute, by async-profiler at 6d3b037.

| | % |
|---|---|
| sockets, TLS, sleeping and waking | 23 |
| the JIT compilers | 18 |
| expansions and their calls, of which the change feed is 1.8 | 13 |
| HTTP, for writes too | 7 |
| reading batches and finding their tables | 5 |
| replication and its timer | 4 |
| verified paths: looking up each call 1.6, checks 1.0, walks 0.7, the rest about 1 | 4 |
| admission's ticks, the standby thread and the indexer's looks | 4 |
| sealing and opening batches | 3 |
| opening and closing sites, disclosures included | 2 |
| the ledger and the distinct rows | 2 |

No single defence is worth removing: tags and the hash of the terms did not show among the larger entries. A sixth of the samples were in code that the optimizing compiler had not yet reached.
What all of this follows is the number of times that a node is visited, each visit being a bundle and a report.

## Fewer visits

A typical audit's rounds go to 13, 30, 43, 43, 44, 27 and 9 nodes, so most of its 50 nodes are visited four or five times.

**Shared rounds** (8465bde). An origin with several queries under way sends their large rounds together, so that they share writes to sockets, and so do the replies. In the model at 2 ms, drafts of it took an audit's
writes from 537 to 479 at 200 audits a second, and saved 6% at 100. It held 400 a second with a p99 of 0.75 s, where 300 had taken 0.94 s. It does nothing for an origin that asks seldom.

**A small bundle misses a round** (0bd2721). More will probably come for that node, and one visit then does for two. In the model at 2 ms and 160 audits a second, with 500 audits of new subjects:

| in a round of at least 8 nodes, a bundle stays behind | bundles and reports | p50, p99 (ms) |
|---|---|---|
| never | 467 | 41, 171 |
| **once, if it has fewer bytes than the mean** | **393** | **38, 174** |
| once, if under 1.5 times the mean; if under 3 times | 390; 416 | 41, 177; 41, 179 |
| once, if it has fewer batches than the mean | 400 | 39, 174 |
| as chosen, but also with checks in it | 391 | 39, 169 |
| as chosen, but only in rounds of 24 nodes; only with two batches to a node | 400; 411 | 37, 172; 35, 174 |
| if it is under twice the mean and its node was in the last round | 404 | 38, 173 |

In another run, staying up to three times saved 2% more than staying once, and cost 7 ms at the median. The gain is bounded because an audit ends with its longest chain of calls, and some chain always meets the bundles that stay.

At 40 ms the chosen rule took p50 from 399 to 496 ms, and p99 from 769 to 940, which is the row that matters most. So it applies only once half of the nodes of one of the attempt's own large rounds have replied within 30 ms.
We did not use the engine's shared estimate of the round trip, which rises slowly, and would be wrong just after a delay begins.

**A round waits for all its nodes,** on such a network, and not for 15 in 16. A straggler's calls otherwise make a late round of their own. It still gives up after 40 ms, or a quarter more than the median reply and 10 ms.
We judged both changes on a graph that we had not tuned on (seed 9, 600 audits):

| | 300 audits/s at 2 ms: bundles and reports; p50, p99 | 100/s at 40 ms, with jitter and loss |
|---|---|---|
| before | 515; 59, 167 | 551; 770, 1,615 |
| small bundles stay behind | 424; 47, 152 | 556; 751, 1,554, since the rule is off |
| **and rounds wait for all** | **406; 51, 171** | |
| and for 80 ms | 405; 51, 176 | |

**So members who are far apart gain nothing from these two.**

## Fewer wake-ups: tried and removed

A node that wakes for each frame runs all its code cold. So we let a node that got over 125 bundles a second, all on a fast network, read its sockets only every few milliseconds, as a network card moderates its interrupts.
The commit is "Read the sockets every 5 ms while many bundles come that can wait". We changed the variant in 40 running nodes every 2 s, and asked the same 1,339 audits four times, so that each variant had each audit once.

| for each audit, at 80 a second | link threads' CPU, ms | their turns on a core | TCP segments, clients' included |
|---|---|---|---|
| before | 34.7 | 178 | 295 |
| **small bundles stay behind** | **33.1** | **168** | **265** |
| and a pause of 5 ms | 31.8 | 126 | 248 |
| and a pause of 8 ms | 29.7 | 95 | 251 |

In whole runs, the pause of 5 ms took p50 from 19 to 94 ms and p99 from 163 to 314, and its saving was lost in the noise. We removed it. It might save more where each node has a core to itself and a wake-up
is dearer; that was not measured.

## Smaller things

| | result |
|---|---|
| Prefetching the entries of the expansion cache | Kept. It saves 22% of the engine's time, with 12 nodes on one thread. |
| Prefetching the slots of row sets | It gained nothing, and was removed in 206c634. |
| A pool of buffers for batches | Removed. Without it `EngineBenchmark` allocates 12% more, and took 4.9 and 5.6 ms an audit against 5.0 and 6.0 with 12 nodes, and 8.4 and 8.9 against 8.6 and 8.9 with 100. |
| Admission's ticks | A node with no query of its own now wakes for them every 100 ms, and not every 25. Not measured alone. |
| A digest for each thread, fewer streams, and no scan of a small change feed by the indexer | Kept. Together they were about 2% of the profile. Not measured alone. |
| Holding `Finish` for 1 s, and not 400 ms | 2% fewer writes in the model. Not kept, since sites must be gone within a second of the end. |
| `SCHED_BATCH` for a node's threads | No gain on 100 machines: 45.2 busy cores against 43.9. |

**The compiler's flags** were tried in one cluster, ten nodes to a setting, each node against itself in a run with the usual flags. Cells are CPU time, relative to the ten nodes that kept those. None is a clear gain.

| | the first 2 minutes | the next 70 s: without the compilers; with them |
|---|---|---|
| optimize four times sooner (`Tier4…Threshold`) | 1.05 | 0.96; 1.03 |
| four times later | 0.94 | 1.07; 1.02 |
| the JVM's own inlining | 1.33 | 0.98; 1.12 |

## Against f03994f, on 40 nodes

Each build was started afresh, and warmed for 100 s at 80 audits a second. Each cell is one turn of 20 s, at 80 and then at 40 audits a second, and every answer was right.
[The raw lines](results/one-machine/node-cost.jsonl) are kept.

| for each audit | frames | packets | CPU, ms | without the compilers | p99, ms |
|---|---|---|---|---|---|
| f03994f | 390; 399 | 485; 518 | 50; 55 | 43; 49 | 162; 64 |
| a8c792b, before it was rebased | 234; 237 | 257; 270 | 50; 51 | 40; 42 | 163; 55 |
| f9dc2ca | 230; 233 | 252; 266 | 56; 58 | 44; 44 | 250; 469 |
| f9dc2ca again | 229; 232 | 252; 265 | 56; 67 | 44; 52 | 256; 371 |

**So we send half the packets, for about the same CPU time on one machine,** where a packet is cheap. The machine was busier during the last two rows. Their p99 at 40 a second is not explained. It came again (520 ms) with
rounds that did not wait for all, and nearly all of that run's slow audits were in the turn's first second. Four later turns on those nodes had 63 to 108 ms, with and without the wait.

## Not built

- **A few nodes that sort for all queries.** Only frames of one origin can share a packet today. If each node exchanged one frame with a sorter every 10 ms, 100 nodes would send 20,000 a second at any load, against some 70,000
  at 160 audits a second. It is the only large gain that we can see. But it doubles the hops, every report would need a seal, and a sorter's fault would hit queries that don't need it.
- **Shorter batches.** By our count a sealed batch spends about 80 bytes on its header, id and seal, on each of its two legs. That matters where packets are of 1,500 bytes, and not on loopback.

## Wrong guesses

- We expected the defences against liars to explain why our Java costs more than f03994f's. The profile shows no such entry, and paths and the compilers are larger. We did not profile f03994f beside it.
- We expected CPU time to follow frames. With two fifths fewer of them, the link threads took a tenth to a sixth less at best, so the frames that we removed were the cheap ones.
- We expected a pause to make frames much cheaper, by keeping their code warm.
