# Speed on one machine, before pulled walks

[The current figures](../docs/performance.md) replace these. [The first comparison under the standard rules](results/one-machine/compare-standard-rules.txt) came between the two.

On 12 cores, Peerlog holds p99 ≤ 1 s at about 560 audits a second. That is 3.6 times the rate of one central PostgreSQL, and under two thirds of the rate of an embedded Neo4j.
**That was at cd15d9d. [Later fixes](#what-the-fixes-since-534a749-cost) have nearly halved that rate,** and the comparison has not been repeated.
No run gave a wrong answer. [The benchmark](../bench/README.md) explains the tool and its fields. The ratios are of the medians of three turns.

| goal | result | |
|---|---|---|
| 4× PostgreSQL's rate, at no worse p99 | 3.6×, with a p99 of 347 ms against 854; 2.6× when saturated | **missed** |
| 1.2× Neo4j's rate, at no worse p99 | 0.63×, with a p99 of 347 ms against 429 | **missed** |
| beyond that: 2× Neo4j's rate, with a quarter of the cache's probes missing | 0.46× | **missed** |
| small audits at 0.7× PostgreSQL's rate | 0.95× | met |
| no guard slower than at 49bacc8, once warm | seven of ten are 1.2 to 1.8 times slower | **missed** |
| no guard slower than PostgreSQL, once warm | the left-recursive audit is 1.35 times slower | **missed** |
| the guards' data moved ≤ 1.5× the facts needed | read ≤ 1.00×, shipped ≤ 1.39× | met |

## The comparison

Commit cd15d9d, on a virtual machine with 32 AMD EPYC cores that ran nothing else. This is a **scaled-down** run: 400 peers and 20 million facts on 12 node
processes, so some 33 primaries share a process, and all links are loopback. Nothing was tuned on seed 6151. Each system warmed up for 90 s, and had the same 12 cores, in turn, three
times. Trials last only 5 s, so a p99 rests on few audits: read the ranges. There are 1,000 writes a second, except where a row says otherwise.

```sh
tools/compare DIR --cpus 0-11 --seed 6151
for conf in DIR/peerlog/nodes/*/node.conf; do echo "query.cache = 10MiB" >>$conf; done
tools/compare DIR --cpus 0-11 --seed 6151 --rivals neo4j
```

| | Peerlog | PostgreSQL 15 | Neo4j | Peerlog, small cache | Neo4j, in turn with that |
|---|---|---|---|---|---|
| audits a second with p99 ≤ 1 s | 557 / 522 / 575 | 251 / 155 / 130 | 812 / 888 / 880 | 396 / 354 / 454 | 881 / 869 / 841 |
| p99 at that rate, ms | 426 / 347 / 330 | 882 / 775 / 854 | 417 / 456 / 429 | 267 / 251 / 563 | 536 / 271 / 726 |
| audits a second, saturated | 587 / 549 / 605 | 265 / 216 / 225 | 855 / 935 / 927 | 417 / 373 / 534 | 927 / 915 / 886 |
| CPU µs a row, saturated | 5.0 / 5.4 / 4.9 | 15.5 / 16.4 / 18.9 | 4.0 / 3.6 / 3.6 | 7.1 / 7.4 / 6.0 | 3.7 / 3.6 / 4.0 |
| cache hits, % | 99.6 / 99.8 / 99.8 |  |  | 74.6 / 69.3 / 82.2 |  |
| with no writes: CPU µs a row | 4.5 / 4.5 / 4.6 | 15.4 / 13.3 / 16.4 | 3.5 / 3.6 / 3.8 | 5.3 / 5.0 / 5.6 | 3.9 / 3.9 / 3.5 |
| subjects never asked before: audits a second | 509 / 634 / 572 | 228 / 258 / 215 | 859 / 824 / 902 | 426 / 540 / 473 | 904 / 807 / 867 |
| their CPU µs a row | 5.9 / 5.2 / 5.2 | 14.9 / 13.5 / 16.7 | 3.8 / 4.1 / 4.0 | 7.1 / 6.0 / 6.7 | 3.7 / 4.1 / 3.7 |
| their cache hits, % | 99.3 / 99.6 / 99.7 |  |  | 79.6 / 78.8 / 80.3 |  |
| small audits a second | 3,169 / 3,335 / 3,706 | 3,888 / 3,519 / 2,915 | 13,162 / 13,501 / 12,631 | 3,112 / 3,292 / 3,614 | 12,387 / 13,041 / 12,272 |
| p50 at 100 audits a second, ms | 8.3 / 7.3 / 6.7 | 15.3 / 14.2 / 15.1 | 5.2 / 4.7 / 5.0 | 9.6 / 7.8 / 8.3 | 5.3 / 5.1 / 5.1 |
| p99 at 100 audits a second, ms | 63 / 60 / 51 | 744 / 487 / 415 | 203 / 169 / 109 | 86 / 90 / 81 | 169 / 206 / 215 |

At saturation, 14 of Peerlog's audits and one of PostgreSQL's were not complete, and we did not keep the reasons. [The raw lines](results/one-machine/compare-cd15d9d.txt) have every trial of the peak.

A subject that was never asked before still shares parts with earlier ones, and at this scale a node can remember nearly all of its parts. That flatters the cache of expansions,
so the last two columns come from a run with a cache that misses about a quarter of its probes, as a model of full size does. A row then costs 1.4 times as much.

**These figures are worse than those of 6ff88a7,** which on seed 47 and another such machine held 613 to 676 audits a second at 3.9 µs a row, and was level with Neo4j.
We have not run the two in turn, and do not know the cause. One difference is that Peerlog's folder had first been through the guards below, with their writes and their learning of paths, while the rivals were newly loaded.
But in [short trials below saturation](verified-paths.md#why-an-older-folder-is-slower), a row cost the same on an older folder as on a new one, with paths or without.

## Guards

The same commit, machine and data. In each of three turns a system was started afresh on its folder, and ran this alone on the machine:

```sh
taskset -c 0-19 tools/bench guards --in DIR/SYSTEM --warm-up 90 --warm-up-rate 120 --passes 3 --stream TURN
```

Peerlog and 49bacc8 took turns ([raw lines](results/one-machine/guards-cd15d9d.txt)). PostgreSQL's figures are from just before, on another such machine with the same seed,
where it took turns with a8c792b and 49bacc8 ([raw lines](results/one-machine/guards-a8c792b.txt)). The third passes of 49bacc8 agreed within a fifth on the two machines, by their medians.
Each figure is the median of five questions, in ms, and every answer was complete. Later passes repeat the questions of the first.

**The third pass:**

| | Peerlog | 49bacc8 | PostgreSQL | ÷ 49bacc8 | ÷ PostgreSQL |
|---|---|---|---|---|---|
| audit | 13 / 25 / 16 | 22 / 21 / 18 | 76 / 61 / 73 | 0.74 | 0.22 |
| where-used | 230 / 409 / 510 | 247 / 259 / 264 | 1,805 / 1,889 / 1,596 | **1.58** | 0.23 |
| tainted | 191 / 295 / 282 | 187 / 179 / 151 | 1,346 / 1,605 / 1,439 | **1.57** | 0.20 |
| clean | 188 / 284 / 292 | 163 / 162 / 162 | 1,250 / 1,533 / 1,656 | **1.76** | 0.19 |
| common | 25 / 48 / 38 | 29 / 26 / 27 | 58 / 68 / 85 | **1.41** | 0.55 |
| only-in-one | 24 / 30 / 29 | 32 / 27 / 30 | 71 / 86 / 61 | 0.95 | 0.41 |
| counts | 23 / 45 / 41 | 29 / 32 / 25 | 65 / 98 / 54 | **1.44** | 0.64 |
| ring | 33 / 36 / 39 | 73 / 67 / 69 | 168 / 211 / 164 | 0.52 | 0.21 |
| braid | 95 / 108 / 114 | 95 / 89 / 90 | 176 / 191 / 170 | **1.20** | 0.61 |
| left-recursive | 48 / 84 / 74 | 38 / 44 / 51 | 55 / 56 / 55 | **1.67** | **1.35** |

**The first pass:**

| | Peerlog | 49bacc8 | PostgreSQL | ÷ 49bacc8 | ÷ PostgreSQL |
|---|---|---|---|---|---|
| audit | 19 / 18 / 18 | 24 / 26 / 25 | 68 / 68 / 67 | 0.74 | 0.27 |
| where-used | 453 / 478 / 746 | 395 / 364 / 397 | 1,929 / 1,653 / 1,603 | **1.21** | 0.29 |
| tainted | 265 / 273 / 290 | 177 / 206 / 200 | 1,385 / 1,203 / 1,248 | **1.36** | 0.22 |
| clean | 267 / 274 / 276 | 188 / 173 / 198 | 1,406 / 1,123 / 1,244 | **1.46** | 0.22 |
| common | 53 / 56 / 71 | 47 / 48 / 47 | 73 / 58 / 60 | **1.19** | 0.93 |
| only-in-one | 36 / 43 / 51 | 43 / 42 / 40 | 71 / 58 / 64 | **1.03** | 0.67 |
| counts | 60 / 53 / 53 | 60 / 49 / 51 | 66 / 50 / 65 | **1.03** | 0.82 |
| ring | 39 / 40 / 44 | 74 / 70 / 79 | 185 / 152 / 163 | 0.54 | 0.24 |
| braid | 142 / 163 / 119 | 97 / 98 / 90 | 206 / 157 / 183 | **1.47** | 0.78 |
| left-recursive | 63 / 109 / 92 | 58 / 49 / 53 | 80 / 47 / 53 | **1.73** | **1.74** |

Peerlog's first turn is close to 49bacc8, and its later turns are slower, as they were at a8c792b too. Where-used also sent 12.7, 13.8 and then 15.9 MB for the same rows, where 49bacc8 sent 11.5 each time.
**The cause is the learning of paths, and it is not mended.** [An experiment](verified-paths.md#why-an-older-folder-is-slower) at a9fca4c changed one thing at a time, on a folder that had had two turns:

| | where-used, ms | its MB | visits by walks and mappings, millions |
|---|---|---|---|
| that folder, twice | 444, 502 | 15.1, 15.6 | 8.3, 8.2 |
| with paths off, twice | 247, 268 | 12.7, 12.7 | 0.5, 0.5 |
| with `paths.walks = 0` | 336 | 13.2 | 0.4 |
| with its hash index files deleted | 493 | 15.2 | 8.9 |
| with no queries passed to the other copy, as is now always so | 477 | 14.6 | 8.4 |
| a newly loaded folder, given only the older one's `data/paths` | 455 | 15.0 | 8.4 |

Once the nodes have sampled their keys for the audit, they seem to go on to where-used, whose walks cost ten times as much. That does not explain why `tainted` and `clean` are slower than at 49bacc8: they took 192 to 245 ms with paths off.
The braid took 290 ms until [its paths were bounded](verified-paths.md#a-dense-graph). The very first where-used on a new folder takes 3 s.

The nodes had not been [trained](restart.md), and refused 3 to 17% of the audits of their warm-up. 49bacc8 refused 2 to 8%.

## What the fixes since 534a749 cost

The two commits took turns, three times each, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Each had its own folder of 400 peers and 20 million facts, on 12 nodes and 12 cores. No answer was wrong.

```sh
taskset -c 0-19 tools/bench up DIR --seed 6151 --cpus 0-11
taskset -c 0-19 tools/bench run --in DIR --warm-up 60 --warm-up-rate 150 --rate 200 --seconds 20 --stream 1
taskset -c 0-19 tools/bench peak --in DIR --from 300 --seconds 8 --warm-up 0 --stream 2
tools/bench down DIR
```

| with 1,000 writes a second | 534a749 | 9be183f | ratio of the medians |
|---|---|---|---|
| audits a second with p99 ≤ 1 s, to within a tenth | 505 / 505 / 505 | 275 / 275 / 275 | **0.55** |
| at 200 a second: CPU ms for each audit, with the writes | 37.6 / 36.6 / 36.8 | 48.8 / 50.7 / 50.5 | **1.37** |
| p50, ms | 13 / 12 / 12 | 32 / 50 / 50 | 4.0 |
| p99, ms | 149 / 108 / 115 | 329 / 499 / 577 | 4.3 |
| a write's p50, ms | 4 / 4 / 4 | 10 / 14 / 15 | 3.5 |
| a write's p99, ms | 25 / 18 / 19 | 100 / 114 / 81 | 5.3 |

The waits grow by more than the CPU does, because 200 audits a second now keep about ten of the 12 cores busy. The peak's first trial, at 300, failed each time, so no higher rate was tried.

Three more turns, on another such machine, took the audits and the writes apart. Each had 75 s of warm-up, and trials of 10 to 12 s. The nodes' code is the same at 0d86b01 as at 9be183f.

| | 534a749 | 0d86b01 | ratio of the medians |
|---|---|---|---|
| CPU ms for each audit, with no writes | 25.1 / 24.1 / 24.1 | 32.9 / 33.2 / 33.6 | 1.37 |
| CPU s for 10 s of writes, with no audits | 18.2 / 17.6 / 15.6 | 23.8 / 26.6 / 28.4 | 1.51 |
| CPU s of the queries' workers, over the whole turn | 149 / 128 / 113 | 240 / 206 / 252 | 1.9 |

The facts read and the tuples shipped are the same. We have not traced the cost to single fixes, and have not tried to win it back.

## A restart of every node

At 6ff88a7 on seed 47, with `tools/bench restart --warm-up 0 --seconds 30`, once, and without `peerlog train`. The nodes served after 11 s. At 200 audits a second they then refused
66%, 60% and 13% in the first three periods of 5 s, and none after that. [The journal](restart.md) has later work.

## A soak

At 0083514, on one machine of eight cores: `tools/bench up --seed 31 --peers 200 --facts 1e7 --nodes 6 --cpus 0-5` with `-Xms2g -Xmx2g -XX:+AlwaysPreTouch`, and then
`run --rate 220 --writes 500 --seconds 1800 --timeline 60 --warm-up 30 --warm-up-rate 150`. A quarter of an hour earlier, at e38abfa, that system's peak had been 436 audits a second.

| minute | 1 | 6 | 11 | 16 | 21 | 26 | 30 |
|---|---|---|---|---|---|---|---|
| resident memory of all six nodes, MiB | 15,447 | 15,558 | 15,698 | 15,841 | 15,943 | 15,937 | 15,940 |

**Resident memory rose by about 4 MiB a minute for each node for 21 minutes, and was flat for the last nine.** The heaps were touched beforehand, so this says nothing of the live heap.
All 395,525 audits were complete and right, with a p50 of 8 ms and a p99 of 134 ms, and no write failed ([figures](results/one-machine/soak-0083514.txt)).

[The first engine's figures](results/one-machine/first-engine.md) include bursts, overload, 1,000 peers and 400 processes, which have not been repeated on one machine.
