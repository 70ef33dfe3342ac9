# On 100 machines: the highest rate, the internet, overload and faults

These runs are scaled down from [full size](scale.md): 400 peers and 200 million facts, with four primaries and four replicas on each machine, and 250 writes a second.
Sixteen machines had 4 cores: those of the ten largest suppliers and the six busiest origins. The other 84 had 1 core and 4 GiB. Their processors differed, and their hosts took some of their time.
Their network was a tunnel that runs on the machine's own cores, and it also added the delay and loss. *Lossy* means 40 ms round trips, 10 ms of jitter and 0.5% loss each way.

Settings were the defaults, every build had the cache of `peerlog train`, and nothing was tuned on these seeds. The command is `tools/bench run --in kw --writes 250 --deadline 10 --rate R`.
The [raw lines](scale/100-machines-frames-and-pace.jsonl) have the other arguments, and also a trial of earlier commits. None of their 532,717 complete answers was wrong. **Each figure is one run.**

| goal | result | |
|---|---|---|
| 2× the highest rate of f03994f | 1.4× to 1.6×; 1.7× with one core on every machine | **missed** |
| 0.6× its CPU for an audit | 0.80× to 0.89× | **missed** |
| a one-core origin with large audits: the others' p99 ≤ 1 s | 210 to 531 ms | met |
| p99 ≤ 1 s at 40 ms, at half the highest rate | 971 ms; with thousands of loops, 1.05 to 1.6 s | met with no margin; **missed** |
| p99 ≤ 1.5 s on the lossy network | 1,204 ms; with thousands of loops, 1,388 | met |
| 3× overload | no admitted audit missed; goodput was 100% of the peak at 2 ms, and 77% to 100% when lossy | **goodput missed once** |
| 10× overload | 0.02% to 0.63% missed; goodput was 70% to 87% | **missed** |
| a killed or paused node: p99 ≤ 1.5 s, none incomplete | 477 to 906 ms | met |
| none refused from 15 s after a restart | none from 40 s | **missed** |

## Against f03994f

Commit 724d973, on seed 707 at 2 ms. Both builds ran on the same machines, and got the same audits. Each warmed up for 140 s, and was held by `SIGSTOP` during the other's turns.
The highest rate is from four steps of bisection, with trials of 13 s. CPU is that of the whole machines, with the kernel and the tunnel, at 160 audits a second.

| | 724d973 | f03994f |
|---|---|---|
| highest rate with p99 ≤ 1 s | 365 / 315 / 390 | 240 / 225 / 240 |
| CPU for an audit, ms | 234 / 206 / 211 | 262 / 256 / 249 |
| the part of it in the node's process | 114 / 90 / 84 | 107 / 93 / 89 |
| p99 at 160 a second, in the last two turns, ms | 302 / 314 | 476 / 505 |
| with one core on every machine: highest rate | 210 | 125 |
| and CPU for an audit at 80 a second, ms | 334 | 366 |

The first CPU figures are from the last half minute of the warm-ups, since the driver started that turn's own trial too late. For the last two rows, the larger machines' other cores were taken offline, and each build was restarted and warmed for 80 s.

**The gain is from fewer packets, and the node's process costs what it did.** The journal has what was tried for [a frame](../frame-cost.md), [a node](../node-cost.md) and [the busiest nodes](../balancing-copies.md).

**A one-core origin** got 20 audits a second, and one of 257,000 rows every 5 s (`tools/bench small-origin`). At three such origins, the others' p99 was 420, 531 and 210 ms, and none was refused.
This run had [sharing between the two copies](../sharing-an-origin.md), which has since been [removed](../bugs/B25-replica-host-falsifies-audit.md). We have not repeated it without.

## The wait across the internet

This section and the rest are from other machines, and seed 1111. The main job ran at a4e3fd7, where it held 1 s at 2 ms at 420 audits a second; we tried no more.
The graph with thousands of loops ran at c411346, where it held 280 and not 340.

| graph | network | learning for | audits a second | p50 / p99, ms | refused |
|---|---|---|---|---|---|
| the main job | 40 ms | 3 min | 180 | 476 / **1,150** | **1** of 8,230 |
| | 40 ms, with `--fresh` | 4 min | 180 | 464 / 961 | 0 |
| | 40 ms, just after the delay began | 12 min | 210 | 440 / 971 | 0 |
| | lossy, in its first 55 s | 5 min | 180 | 599 / 1,261 | 0 |
| | lossy, in its first 35 s | 13 min | 210 | 559 / 1,204 | 0 |
| `--many-loops` | 40 ms, in periods of 15 s | 3 to 5.5 min | 100 | about 440 / 965 to **1,179** | 0 |
| | 40 ms | 6 min | 180 | 518 / **1,629** | **40** of 9,167 |
| | 40 ms, with `--fresh` | 7 min | 180 | 510 / **1,190** | 0 |
| | lossy, in its first 50 s | 8 min | 160 | 619 / 1,388 | 0 |

The 40 refusals came in one period of 10 s, and we do not know why. The other four periods had a p99 of 1.2 to 1.4 s. In the first run at 180 a second, learning was 3% of the frames on either graph.

**From cold,** with new JVMs and nothing learnt, at 100 a second and 40 ms, about 1,700 audits of the main job and 2,000 of the other graph were refused in the first 45 s. Two more were refused later.
The main job's p99 was under 1 s from 105 s on. With thousands of loops it was about 1.05 s from 165 s on.

## Overload

Each run steps up from 180 audits a second, and lasts 22 s, with three drivers. The goals are that 99.9% of the admitted audits are on time, and that goodput is at least 90% of its peak. Every miss was a late 429.

| commit | network | audits a second | admitted | missed | goodput | peak |
|---|---|---|---|---|---|---|
| a4e3fd7 | 2 ms | 1,080 | 9,792 | 0 | 426 | 426, that same run |
| | | 3,600 | 8,589 | **9, or 0.10%** | **371** | |
| | lossy | 1,080 | 6,700 | 0 | **287** | 374, at 400 a second, seven minutes later |
| | | 3,600 | 6,229 | 1 | **262** | |
| a9fca4c | lossy | 1,200 | 7,183 | 0 | 304 | 300, at 400 a second, just before |
| | | 4,000 | 5,996 | **38, or 0.63%** | **255** | |

The first four rows are 2.6 and 8.6 times the highest rate, which we found only afterwards. The last two came three minutes after a restart.
**We lost a one-core machine at about the time of the last run.** We do not know whether it ran out of memory or its host took it back.

In the trial, an overload of 2,200 a second came from two cold drivers with no connections open. One of them ran out of CPU, and most admitted audits missed. We have not measured what a node does under such a rush of new connections from drivers that can keep up.

## A restart of every node

At 200 audits a second and 2 ms, on both sets of machines, 23% and 28% of the first minute's audits were refused, and none from 40 s on. None ended with `deadline`, and 2 and 4 of the admitted got a late 429.
On the lossy network at 280 a second (a9fca4c), **one audit of 25,376 admitted ended with `deadline`,** in the first 10 s. [The journal](../restart.md) has the cause of the slow start.

## A killed or paused node

These are the other origins' audits in the 10 s after the fault, at 200 a second and 2 ms. All were complete. We did not repeat this at 40 ms, where [2e2f53d](scale/100-machines-2e2f53d.md#a-killed-or-paused-node) had up to 2 s.

| node | paused: p99, ms | killed |
|---|---|---|
| the largest supplier's | 906 | 477 |
| the busiest origin's | 786 | 550 |

Audits that were asked at the paused node itself waited for it, and 45 of them missed when it was the busiest origin.
