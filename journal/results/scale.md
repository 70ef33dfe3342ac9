# At full size

Peerlog was run with 400 peers and 8 billion facts on 400 machines, while members wrote 1,000 times a second. **At the target of 200
audits a second, p99 was 0.6 s and none was refused. It stayed within 1 s up to about 400 a second;** the aim beyond the target, 2,000,
is missed. No answer was wrong in any run. The [journal](../full-size.md) has what went wrong on the way, and
[results/scale](scale) has the raw lines.

## The machines

380 virtual machines with 1 core and 4 GiB, and 20 with 4 cores and 16 GiB: those of the 12 largest suppliers and of the 8 busiest
origins. Each held one primary and one replica. Four 8-core machines drove the load, and sent within 2 ms of time at p99 in the steady runs.

Their network was a tunnel that runs on the machine's own core, so a packet cost far more than on a real one, and processors can differ
by up to twice. Round trips took about 2 ms.

The commit was 5c28d37, with default settings and `-XX:InitialRAMPercentage=50`. The seed was 23, on which nothing was tuned.
**The figures are from warm nodes.** Just after loading, the consortium refused 43% of 250 audits a second for 100 s, and then 16% of
200 for another 20 s, while it compiled and [packed](../packs.md) its indexes. It met the target three minutes after its first audit.

## Results

Runs last 20 to 60 s, and were made once unless several figures are given. Commands are `tools/bench … --in kw --deadline 10`, in four shards.

| | target | measured | | command |
|---|---|---|---|---|
| 200 audits/s | p99 ≤ 1 s, none refused | p50 105 ms, p99 607 ms, max 1.9 s; all 11,984 complete | met | `run --rate 200 --seconds 60` |
| highest rate with p99 ≤ 1 s | beyond the target, 2,000 | 400: p99 1,015, 806 and 733 ms. At 300, 1,529 and 656; the first of each ran earlier. At 480, 1.4% were refused | **missed** | `run --rate 400` |
| 1,000 rows, unloaded | 100 ms | 72 ms (median of 5; worst 85) | met | `sizes` |
| 50,000 rows | 1 s | 0.35 s (0.56) | met | `sizes` |
| 1 million rows | 10 s | 2.0 s (2.8) for 818,000, the largest that the driver found | met at that size | `sizes` |
| 2,000 at once | 95% admitted, all of those in 10 s | all complete, the last in 6.4 s | met | `burst` |
| 40 ms round trips | p99 ≤ 0.6 s + 40 ms × hops | 99.97% within their own bound at 200/s; p50 0.50 s, p99 1.8 s. In the minute after the delay was added, 98.7% | met | `run --rate 200` |
| busiest node killed | none incomplete; p99 ≤ 3 s in the next 10 s | none; p99 0.54 s, max 1.5 s | met | `run --rate 200 --failed n1 --failed-at 10` |
| busiest node paused | the same | none; p99 0.85 s, max 1.8 s. Five audits asked *at* that node got no verdict | met | the same |
| both copies of `m001` down | incomplete, naming it, within 1 s of the deadline | all 1,146 named it alone, at most 102 ms after the deadline | met | `run --rate 100 --deadline 5` |
| 3× overload | 99.9% of the admitted on time; goodput ≥ 80% of peak | 99.92%; 352 a second, or 88%. Counting the 79 withdrawn, 99.2% | met, narrowly | `run --rate 1200` |
| 8.75× overload, for 10× | the same | all; 401 a second. Counting the 27 withdrawn, 99.7% | met at that rate | `run --rate 3500` |
| data moved | ≤ 2× the facts needed | 1.00× read, 0.79× shipped | met | `sizes` |

A query is *withdrawn* if it had begun to run, and was then [refused because load made it late](../admission.md). Its client
sees 429 like any other refusal, but may have waited most of its deadline for it. The nine that were late at 3× ended with `deadline`,
and should have been refused. A tuple that goes by way of the origin crosses the network twice, and counts once in `tuples_shipped`.

![Wait by rate](scale/wait.svg)

![The busiest node killed, and paused](scale/fault.svg)

### What bounds it

The largest suppliers that have one core. At 480 audits a second, Peerlog took a third of the core on two of them. We did not look
at the rest of those cores; on the 100 machines below, a node that took 37% had 18% idle, and the tunnel and the host had the remainder.
The median machine was far from full, so more cores for the next dozen suppliers should raise the peak. That was not tried.

| machines | facts | commit | audits/s | p50, ms | p99, ms | frames an audit | socket writes | kB | CPU, ms | cores used: busiest, median |
|---|---|---|---|---|---|---|---|---|---|---|
| 400 | 8 billion | 5c28d37 | 400 | 146 | 733 | 1,116 | 1,007 | 514 | 104 | 0.52, 0.08 |
| 400 | 8 billion | 5c28d37 | 200 | 105 | 607 | 1,120 | 1,048 | 525 | 160 | 0.42, 0.06 |
| 100 | 1 billion | 1915ba2 | 200 | 242 | 1,170 | 694 | 614 | 463 | 120 | 0.57, 0.24 |
| 40 | 100 million | fbe4f25 | 100 | 50 | 292 | 374 | 340 | 317 | 61 | 0.27, 0.16 |
| 10 | 20 million | fbe4f25 | 40 | 34 | 264 | 266 | 240 | 166 | 50 | 0.26, 0.21 |
| *before [sorting at the origin](../sorting-office.md):* | | | | | | | | | | |
| 400 | 8 billion | near f5271e4 | 60 | 150 | 645 | 2,216 | 1,768 | 414 | 435 | 0.50, 0.05 |
| 40 | 100 million | 35592ac + 641fd76 | 100 | 132 | 894 | 849 | 792 | 299 | 91 | 0.40, 0.21 |
| 10 | 20 million | ffb8b04 | 40 | 42 | 787 | 315 | 279 | 320 | 71 | 0.51, 0.27 |

All have 400 peers and 1,000 writes a second; six of the 100 machines had 4 cores, and two of the earlier 40.
CPU is all that the nodes' processes used, for writes and compiling too, and leaves out the tunnel. At 400 a
second the busiest node, an origin, sent 21 times the median's bytes. An **idle** node used 1.5% of a core, 23 Java threads and 551
files, and sent no frames; that was while it kept dialling two dead nodes.

### On 40 machines

At fbe4f25 and 60 audits a second, `n1` was cut off from all others for 12 s. Every audit from another origin was complete, and p99 in
the 10 s around the cut was 0.61 s. Four audits got no verdict, as happens to those asked at a node that is cut off.

### On 100 machines

The rehearsal, at 1915ba2 with seed 7 and one driver. Of 2,000 at once, 95.2% were admitted and the last ended in 9.5 s. At 600 a second
all that were admitted were on time, and goodput was 262. With the busiest node paused at 120 a second, p99 was **4.2 s**: one of the two
nodes that took over had a single core, and seemed to be full. So give a hub's partners its size too.

### Power loss and partitions

`tools/faults watch DIR --wide --stream N` ran on 8 one-core machines with 40 peers and `query.sort-above = 0`. In each run one machine lost power and its
unsynced writes, then one was cut off, and then all lost power at once. **Every acknowledged write was at both copies, and every complete answer was exact.**
The metrics showed thousands of sorted bundles, and hundreds or thousands of shared turns, at each node that could be read.

| commit | nodes | N | also | acknowledged | 503 or no reply | complete answers |
|---|---|---|---|---|---|---|
| [b6ff368](scale/power-loss-3.txt) | 10, with C1 only | 400 | a one-way cut; all lost power again, and one came back empty | 66,031 | 48,500 | 1,168 |
| [b6ff368](scale/power-loss-4.txt) | 10 | 150 | | 29,616 | 11,535 | 752 |
| [f6e15fd](scale/power-loss-5.txt) | 8 | 300 | | 37,188 | 16,001 | 1,334 |
| [1a6d55f](scale/power-loss-6.txt) | 8 | 300 | | 116,176 | 7,129 | 3,734 |
| 49bacc8 | 8 | 300 | a one-way cut between three nodes and five; other machines than above | 67,031 | 22,200 | 1,137 |
| 0083514 | 8 | 300 | the same faults and machines | 114,226 | 8,606 | 1,471 |
| [960c7d0](scale/power-loss-7.txt) | 8 | 300 | the same faults and machines | 113,759 | 8,995 | 1,550 |

In the last three runs, 225, 18 and 18 queries got no verdict, and 15, 32 and 32 answers were incomplete. Their verdicts named a peer with `deadline` 3, 49 and 84 times. The added incomplete answers came mostly in the half minute after all
nodes had restarted, when cold JVMs on one core admitted queries that they should have refused. `watch` does not judge that, and it is not mended.

**Many of those failures came with no fault.** The four nodes that shared a core, and at times others, stopped answering new connections within 5 s
while the load lasted ([limits](../../docs/limits.md#speed)). Two earlier runs, before the commit log, lost nothing either:
[one](scale/power-loss-1.txt) hung on a bug in the Java client, and [the other](scale/power-loss-2.txt) passed.

### 1,000 peers

On one busy machine, at 901e733: 1,000 peers and 2 million facts on 6 nodes and 6 cores answered all 613 audits exactly, at 20 a second
with 100 writes a second. p99 was 241 ms. This shows only that it works.

## Running it on your machines

```sh
tools/bench init kw --hosts host0,…,host399 --peers 400 --facts 8e9 --seed 7   # then copy kw/ to each machine
./peerlog node kw/nodes/n1 --data /big/disk &                                  # on host1, and likewise on the others
tools/bench load kw --node n1                                                  # on host1; repeat it if it fails
tools/survey kw --start-at T --seconds 40 &                                    # on the driver's machine
tools/bench run --in kw --rate 200 --start-at T --seconds 40
```

`tools/survey` reads every node's metrics, and gives the frames, bytes and CPU above. Loading took about six minutes. [The benchmark](../../bench/README.md#on-many-machines) shows how to use several drivers.

## Sizing a member's machine

A node holds its own peer and usually another's replica, so count both. These are three of the 400:

| member | its own facts | machine | disk, both copies and packs | load of its own facts | peak resident memory | cores used at 400 audits/s |
|---|---|---|---|---|---|---|
| middling | 21 million | 1 core, 4 GiB | 1.4 GiB | 140 s | 2.0 GiB | about 0.08 |
| among the 16 largest | 55 million | 1 core, 4 GiB: the limit | 3.7 GiB | 330 s | 2.3 GiB | up to 0.30 |
| 2nd largest | about 100 million | 4 cores, 16 GiB | 4.4 GiB | under 240 s | 5.9 GiB | 0.49 |

- **Disk:** follow [storage](../../docs/operations.md#sizing), and leave as much again for merging.
- **Cores follow popularity, not size.** Take 4 if many members buy from you, or if your auditors ask several times a second. Add
  cores when `peerlog_query_queue_delay_seconds` rises, and look at the whole machine's idle time: the network's cost is not in Peerlog's.
- **Memory:** 4 GiB was enough for about 110 million facts in two copies; the heap takes half of a machine by default.
- **Files:** one for each other node, one for each client, and about 200 more.
- **Network:** about 6 MiB/s out of the busiest origin at 400 audits a second, and 0.3 out of the median node. Packets count, and bytes hardly do.
- **After a restart,** allow a large node two minutes to compile and pack before it takes its full load.

## What would break first at 10,000 peers

On paper, in order. Nothing above 1,000 peers or 400 machines was run.

1. **The hubs.** A popular supplier is in nearly every audit, and has two copies. Its work grows with the consortium's whole rate. It
   would need more copies to read from.
2. **The origin of a wide query.** It exchanges two frames with each site in each round. An audit over 5,000 nodes would be tens of
   thousands of packets on one machine, so sorting would need a second tier.
3. **Restarting a whole query for any lost node.** A large audit would use thousands of machines, so one is nearly always failing. Only
   the lost part should be redone. Admission would suffer too: each origin may start a few queries before it has heard of any congestion.
4. **The full mesh.** 10,000 connections a node, 200 s to dial them after a start, and about 700 keepalive packets a second each way.
   `links.predial = false` avoids that, but first queries then wait for handshakes, and idle links are never closed.
5. **The directory,** which is signed and sent whole: 53 kB at 400 and so 1.3 MB, against a limit of 4 MiB. Node numbers end at 65,535.
