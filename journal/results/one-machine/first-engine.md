# The first engine on one machine

These measurements have not been repeated, and their goals were lower. [Speed on one machine](../../../docs/performance.md) has the current ones.

On the same 12 cores, Peerlog holds p99 ≤ 1 s at about two and a half times the rate of one central PostgreSQL. No run gave a wrong
answer. [The benchmark](../../../bench/README.md) explains the tool and its fields; [scale.md](../scale.md) has the run on 400 machines.

| goal | result | |
|---|---|---|
| as many audits a second as PostgreSQL, and no worse p99 | 400, 400, 500 against 160, 130, 200; at 200 a second, a p99 of 0.13 s against 1.8 s | met |
| three times as many | 2.5 times by those medians, and 2.8 over all six runs | **missed** |
| no guard more than 2× slower than PostgreSQL | at worst 1.99× at the median | met, within noise |
| 200 audits a second with p99 ≤ 1 s, none refused | 105 to 229 ms in six runs | met |
| 1,000 rows in 100 ms, 50,000 in 1 s, a million in 10 s | 21 ms, 108 ms, and 0.75 s for 844,000 | met |
| 2,000 at once: 95% admitted, and complete in 10 s | all, in 3.4 to 4.4 s | met |
| 3× and 10× overload: 99.9% on time, goodput ≥ 80% of peak | all, or 99.90% and 99.99% if withdrawn queries count; over 100% | met, narrowly |
| data moved ≤ 2× the facts needed | read ≤ 1.00×, shipped ≤ 1.38× | met |
| no growth in 30 minutes | live heap flat; resident memory and threads up 3%, files within 8% | **missed**, narrowly |
| one peer of 50 million facts | about 300,000 facts a second, 36 bytes each ([journal](../../storage-layout.md#loading-again-rewrite-each-fact-once)) | met |

## The set-up

Virtual machines with 32 AMD EPYC cores and 125 GiB that ran nothing else; the soak alone ran on another. Each section names its commit.
b6ff368 differs from de6682c by restructuring and two fixes for faults. The driver also printed `write_p50_ms`, which came just after them.

This is a **scaled-down** run: 400 peers and 20 million facts on 12 node processes, so some 33 primaries share a process, and all links
are loopback. Seed 31, on which nothing was tuned. 1,000 writes a second throughout, and a deadline of 10 s.

```sh
taskset -c 0-15 tools/bench up /tmp/p --seed 31 --cpus 0-11
taskset -c 0-15 tools/bench up /tmp/q --seed 31 --cpus 0-11 --system postgres
```

The commands below take `--in /tmp/p` or `--in /tmp/q`, and `--deadline 10`, under the same `taskset`. The two systems ran **in turn on
the same 12 cores**, the other being held by `SIGSTOP`, and the driver had 4 more. Trials last only 15 s, so a p99 rests on 15 to 75
audits: read the ranges. The figures are in this folder.

## The main job, against PostgreSQL 15

b6ff368, after the 70 s of [a cold start](#a-cold-cluster). For S of 51, 52 and 53, PostgreSQL and then Peerlog ran
`overload --peak 1 --times RATES --seconds 15 --warm-up 6 --stream S`, with rates of `100,200,130,160` and `100,200,300,400,500`.
So both got the same audits at 100 and 200.

| | audits a second | not complete | p50, ms | p99 | CPU ms an audit | write p50 | write p99 |
|---|---|---|---|---|---|---|---|
| Peerlog | 100 | 0 | 14 / 14 / 14 | 101 / 108 / 106 | 50 / 50 / 49 | 16 / 16 / 16 | 35 / 34 / 37 |
| Peerlog | 200 | 0 | 16 / 16 / 18 | 127 / 156 / 134 | 39 / 41 / 40 | 17 / 17 / 17 | 38 / 38 / 39 |
| Peerlog | 300 | 0 | 33 / 22 / 29 | 343 / 259 / 232 | 35 / 32 / 33 | 20 / 18 / 19 | 46 / 44 / 44 |
| Peerlog | 400 | 0 | 74 / 60 / 66 | 605 / 517 / 624 | 30 / 28 / 28 | 26 / 24 / 25 | 57 / 57 / 94 |
| Peerlog | 500 | 0 | 222 / 96 / 86 | 2,922 / 1,093 / 733 | 25 / 24 / 23 | 31 / 28 / 27 | 90 / 61 / 58 |
| PostgreSQL | 100 | 0 | 17 / 17 / 14 | 950 / 864 / 760 | 68 / 66 / 52 | 0 / 0 / 0 | 22 / 14 / 14 |
| PostgreSQL | 130 | 3 | 18 / 20 / 14 | 914 / 919 / 655 | 71 / 66 / 61 | 0 / 0 / 0 | 14 / 91 / 12 |
| PostgreSQL | 160 | 4 | 19 / 31 / 21 | 839 / 1,729 / 852 | 58 / 75 / 61 | 0 / 0 / 0 | 22 / 30 / 21 |
| PostgreSQL | 200 | 2 | 45 / 58 / 23 | 1,809 / 2,023 / 962 | 63 / 66 / 53 | 5 / 5 / 2 | 117 / 185 / 23 |

| the highest of those rates with p99 ≤ 1 s | Peerlog | PostgreSQL | ratio of medians |
|---|---|---|---|
| b6ff368 | 400 / 400 / 500 | 160 / 130 / 200 | 2.5 |
| de6682c, the same way on another such machine (streams 31 to 33) | 400 / 400 / 300 | 130 / 160 / 100 | 3.1 |

The run of 300 missed at 400, with 1,071 ms, and then held 500. The other two at de6682c did not complete 7% and 3% of the audits at 500.
The rates are about a quarter apart, so each ratio is only that exact. 400 a second is 33 for each core. The plot has all six runs.

![p99 by rate](wait.svg)

**What bounds it** is CPU. At 500 a second an audit costs 23 to 25 ms, the writes included, which fills the cores; it needs 12,400 facts
and some 2,200 messages. Three times PostgreSQL's 160 would need room to spare at 480, or about 20 ms. We would next try keeping the
closures of shared sub-assemblies between queries. PostgreSQL is bounded by its large audits, each of which runs on one core.

**PostgreSQL's writes are quicker** at the median: under 6 ms, unreplicated, against 16 to 31. Peerlog's are replicated, and when this was measured they
waited to share a sync, which [they no longer do](../../small-writes.md#why-it-was-removed). At 0d514df they took 4 to 6 ms.

PostgreSQL had four connections a core. On seed 11 at 120 a second, 2, 4 and 8 gave a p99 of 1,378, 1,192 and 1,253 ms.

| de6682c, one run each | rate | complete | p50, ms | p99 | CPU ms an audit |
|---|---|---|---|---|---|
| subjects never asked before: `run --fresh --rate 300 --seconds 15 --stream 1`, after a restart and 70 s on others | 300 | 4,636 of 4,636 | 47 | 453 | 34 |
| `store.fact-cache = false`: `overload --peak 1 --times 70,100,130 --seconds 15 --stream 31`, after 60 s at 70 | 70 | 899 of 1,041 | 749 | missed | 204 |
| the same | 100 | 1,389 of 1,458 | 946 | missed | 169 |
| the same | 130 | 1,301 of 1,889 | 1,915 | missed | 162 |

So the gain does not rest on repeated subjects, but it does rest on the caches and packs, which that setting turns off.
**Without them Peerlog costs about three times as much as PostgreSQL**, which has all its data in memory here, and did not hold 70 a second.
That is no better than at 3fc8e18 (177 ms at 70 a second, on seed 11), and we did not profile it. The run with 1,000 peers, below,
had the other half of the machine meanwhile.

## Against the baseline, and an earlier commit

1041ee2 is the first commit that passed the core conformance checks, with textbook evaluation; 0d514df came before the latest work on
speed. Each ran with its own launcher (`PEERLOG=`) in turn with a cluster of b6ff368, on the same 12 cores; the two pairs had half of the
machine each. Every cluster had heaps of 1,500 MiB and the same 60 s of warm-up, and then
`run --rate R --seconds 12 --warm-up 4 --warm-up-rate R --stream S`, for 41, 42 and 43. Every audit was complete.

| | rate | p50, ms | p99 | CPU ms an audit | messages an audit | write p50 | write p99 |
|---|---|---|---|---|---|---|---|
| 1041ee2 | 40 | 37 / 54 / 47 | 528 / 1,058 / 1,200 | 186 / 205 / 206 | 5,157 / 6,304 / 6,153 | 3 / 3 / 3 | 86 / 124 / 242 |
| b6ff368 | 40 | 16 / 17 / 14 | 78 / 117 / 98 | 70 / 75 / 65 | 2,182 / 2,462 / 2,402 | 16 / 16 / 16 | 35 / 38 / 35 |
| 0d514df | 200 | 64 / 74 / 41 | 873 / 756 / 398 | 52 / 57 / 49 | 2,195 / 2,483 / 2,163 | 6 / 6 / 4 | 83 / 84 / 38 |
| b6ff368 | 200 | 17 / 24 / 14 | 131 / 234 / 106 | 40 / 46 / 35 | 2,207 / 2,471 / 2,174 | 17 / 19 / 16 | 40 / 45 / 36 |

## Guards, and the wait by size

de6682c. `guards --repeats 3 --stream 34` and `sizes --repeats 3 --stream 34`: the median and the worst of three questions, in ms.

| | Peerlog | PostgreSQL | facts read ÷ needed | tuples shipped ÷ needed |
|---|---|---|---|---|
| audit | 30 / 46 | 47 / 92 | 1.00 | 0.75 |
| where-used | 346 / 2,134 | 1,520 / 1,773 | 0.62 | 0.61 |
| tainted | 276 / 297 | 1,461 / 2,792 | 0.90 | 0.48 |
| clean | 273 / 335 | 1,431 / 1,463 | 0.90 | 0.48 |
| common | 55 / 56 | 43 / 60 | 0.37 | 0.72 |
| only-in-one | 67 / 71 | 43 / 59 | 0.37 | 0.72 |
| counts | 61 / 123 | 30 / 55 | 1.00 | 1.07 |
| ring | 96 / 112 | 172 / 175 | 1.00 | 0.41 |
| braid | 98 / 105 | 178 / 182 | 1.00 | 1.30 |
| left-recursive | 59 / 75 | 33 / 55 | 1.00 | 1.38 |
| 1,004 rows | 21 / 36 | | | |
| 49,996 rows | 108 / 108 | | | |
| 844,497 rows, the nearest to a million | 746 / 881 | | | |

PostgreSQL wins four of the small ones. `counts` is on the limit: 1.99 times slower at the median, and 2.2 at the worst.

![The guards](guards.svg)

## Bursts and overload

de6682c. A *withdrawn* query was started, and later refused with 429 because load made it late. The driver can't tell it from any other
refusal, so we read `peerlog_query_withdrawn_total`, summed over the nodes, before and after.

| | sent | complete | refused | of those, withdrawn | admitted on time | if the withdrawn count as misses | |
|---|---|---|---|---|---|---|---|
| `burst`, three runs | 2,000 each | all | 0 | 0 | 100% | 100% | the last in 4.4, 3.4 and 3.9 s |
| `overload --peak 400 --times 3 --seconds 15` | 17,976 | 8,123 | 9,853 | 8 | 100% | 99.90% | goodput 496 a second |
| the same, `--times 10` | 60,079 | 8,270 | 51,809 | 1 | 100% | 99.99% | goodput 519 a second |

Each overload is one run. Goodput exceeds the peak because the peak is limited by p99.

## A cold cluster

`run --warm-up 0 --rate 200 --timeline 10`, without `peerlog train`. It takes **about 30 s** to reach its speed, and refuses audits for the first 20.

| from second | 0 | 10 | 20 | 30 | 60 |
|---|---|---|---|---|---|
| b6ff368, just loaded: complete | 12% | 81% | all | all | all |
| p99, ms | missed | missed | 566 | 222 | 224 |
| de6682c, restarted: complete | 12% | 59% | 99.5% | all | all |
| p99, ms | missed | missed | 1,220 | 243 | 231 |

## Thirty minutes

`run --rate 220 --seconds 1800 --timeline 60`, at 5c28d37 with `-Xms1g -Xmx1g -XX:+AlwaysPreTouch`, on 12 cores of a 32-core Xeon whose
other cores were busy (load average 25 to 100). That was about the peak there: the nodes used 9.9 to 11.5 cores, and p99 was 2.2 s.
Of 397,092 audits none was wrong, incomplete or late. 912 were refused, nearly all in three of the minutes; 9 of those were withdrawn.
None of 1.8 million writes failed.

![The soak](soak.svg)

| summed over 12 nodes | |
|---|---|
| live heap: the lowest use after a collection, in each five minutes | 1,602, 1,684, 1,924, 1,522, 1,291, 1,426 MiB: flat |
| resident memory | 17,812 to 18,404 MiB: 26 MiB a minute for 19 minutes, then 10 |
| threads | 637 to 654, flat for the last 11 minutes |
| open files | 10,323, down to 9,806, and up to 11,137 in the last, busiest minutes |

The heaps were touched beforehand, so **what still grows is outside them**: under 1 MiB a minute for each node at the end. [A later run](../../read-path.md#the-creep-in-resident-memory)
found two causes: RocksDB's write buffers filling their budget, and glibc keeping memory that had been freed. The launcher now has some of that given back, but a slow rise remains. The longest collector pause was 551 ms,
and there were two full collections. The disclosure logs took 2.8 GiB of disk, about 7 KB an audit, and grow until `access.disclosure-log`.

## Many peers, many nodes

**1,000 peers on 12 nodes** (de6682c, `--peers 1000`; `overload --peak 1 --times 200,300 --seconds 15`, after 70 s of warm-up): all 7,376
audits were complete. p50 and p99 were 41 and 369 ms at 200 a second, and 104 and 1,003 ms at 300. The nodes had 22,650 open files in all.

**400 node processes** on all 32 cores (de6682c, `peerlog train`, `tools/bench init --nodes 400 --facts 1e6`, `peerlog cluster up`) started
in 157 s, loaded 1.2 million facts in 13 s, and took 71 GiB. An idle node (`run --rate 0 --writes 0`) had 225 MiB resident, 34 to 37 threads,
530 files and 1% of a core. With 100 writes a second (`overload --peak 1 --times 2,2,5 --seconds 12`, and a deadline of 30 s), all 116 audits were
complete and right. On 400 cold JVMs their medians were 498, 240 and 210 ms, and the slowest took 4.2 s.
