# Relieving the busiest nodes

**The problem.** On 100 machines, at the highest rate that they held, the median one-core machine was about 40% idle. Some six were full, and those caused the refusals.
Every peer has two copies on different machines, but a query chooses between them by its origin's parity alone. So we tried to choose by load.

**The outcome.** Choosing by load did not pay, and is gone. What remains is that every frame says how busy its sender is, and that an origin sends a busy node fewer and larger bundles.
In the model that takes up to a tenth off a full supplier's load. It is far short of the doubled rate that we wanted.

## How we measured

`RelayBenchmark` runs the real engine with made-up costs, and has no admission control. It has 100 nodes, of which the six largest suppliers and the six busiest origins have four cores, as the real machines had.
A load over 100% means that the queue was still growing. Each cell is one run of a few seconds, and one large audit moves its origin's load by ten points or more.

```sh
tools/test-java -Dframe=40 -Dpacket=60 -Dwake=100 -Dspread=0.1 -Dseed=606 -DpathsMegabytes=0 \
  org.peerlog.datalog.engine.RelayBenchmark 100 450,2,0,0,200,800 450,2,0,0,200,2000
```

## Choosing copies by load

This is in the commit "Let a busy node ask that a share of new queries use its peers' other copies". A worker that was over half busy polled its partners five times a second, and raised a share for as long as it was
8 points busier than their mean. Its frames carried the share. For each attempt an origin drew by the shares that it had heard, and avoided the nodes that it drew. Only the busy node kept state, so 400 origins did not swing together.

It helped where one machine stood out. With speeds that differed by a quarter (seed 303, 400 audits a second), the fullest node went from 111% to 92%, but another then stood at 99%, and p99 did not move.
In the load simulation, whose popular suppliers are far apart, goodput at 1.1× went from 176 to 190 a second.

**On 100 real machines it gained nothing.** At 240 audits a second 11% were refused, against 3% without it. That run came 85 s after a restart, so some of the difference may be the compiler's.
The full machines were nodes 6 to 9, which hold the largest suppliers that had only one core. A peer's replica is on the next node, and the generator numbers suppliers by size, so the full nodes were one another's partners.
With that seed, the model shows the same. This is 450 audits a second, without verified paths.

| | load of nodes 6, 7, 8, 9, % | frames an audit | p99, ms |
|---|---|---|---|
| by parity alone | 103, 116, 84, 103 | 596 | 1,183 |
| avoid a node that is busier than its partners' mean | 92, **126**, 91, 105 | 609 | 818 |
| avoid a node that is busier than each partner | 100, 119, 81, 102 | 596 | 1,158 |
| by the mean, with replicas on four distant nodes | 85, 80, 65, 89 | 645 | 610 |

Node 6 has one idle partner and one full one, and by the mean it pushed work onto both. The lower p99 in that row is probably from node 93, an origin that passed more queries on; we did not trace it.

**Our wrong guess** was that avoiding a node moves its load. It nearly doubles it. A node's cost is mostly for the frames of each round, however few of its peers are called, and two partners stand in for it.
A query needs one node of each pair of neighbours, so along a run of full nodes each must serve half of all queries. Parity already does exactly that.

**Placement is the lever.** In the last row, the replicas of all but the six largest suppliers are on distant nodes of the other parity. The fullest node has a quarter less to do, though all together send 8% more frames.
We did not separate the placement's part in that from the choosing's. The interface fixes where `cluster init` puts replicas, so we left it. A real consortium should not let its largest suppliers hold each other's replicas on small machines.

## Fewer bundles for a busy node

A popular supplier is called in nearly every round, and gets about eight bundles in an audit. On a fast network, a bundle for a node that is at least 60% busy now misses two rounds. Checks of paths never wait.
A node that lies about its load delays only the calls to itself, by two rounds each. While no node is busy, nothing changes.

These runs have verified paths (`-DpathsMegabytes=170 -Dvisit=0`, with the runs `300,2,0,0,200,300 rest 450,2,0,0,200,1500`). A working copy made the frames of walks free, since a few seconds of learning would swamp the rest.
Each cell is the load of nodes 6 to 9 in per cent, and then p99 in ms. We chose the constants on seed 606.

| seed | without | with |
|---|---|---|
| 606 | 79, 102, 69, 89; 473 | 68, 94, 62, 87; 479 |
| 11 | 88, 67, 90, 73; 347 | 78, 61, 87, 64; 282 |
| 12 | 82, 61, 37, 56; 297 | 76, 59, 38, 56; 265 |

It does nothing for a node that is full as an origin. On seed 11 the fullest node was such a one, at 96% both times.

| also tried, as switches in a working copy | result |
|---|---|
| Missing five rounds | Node 7 had 87% in place of 90%, but the longer audits made 5% more frames for all. |
| Only for nodes that are 85% busy | Node 7 had 98%, against 103% without. |
| Waiting for another query's round three times as long | 2% fewer packets. A one-core origin seldom has two audits under way. |
| Passing queries to a partner that is only 15 points less busy, with no upper limit | The fullest node had 3 to 8 points less. But beside a flood, other members' audits then missed on more seeds, or no fewer. |
| A share that also follows the load at once, or rises twice as fast | More frames, and no lower peak. |

## How busy a node is

There is one measure, `Worker.busyPercent`: the share of the last 200 ms in which the worker was in a turn, or its link thread was not asleep. It goes by the clock, so it includes the kernel, and time that a hypervisor or
another process takes in mid-work. The wait for a core after a sleep counts as sleep, so it reads low on a crowded machine until the thread has no time left to sleep. It travels only in the `LoadNote`.

## On 100 machines

With this and the other savings of frames, [the highest rate](results/hundred-machines.md#against-f03994f) was 1.4 to 1.6 times that of f03994f. We did not run it without the rule for busy nodes, so only the model shows that rule's gain.
On 20 real nodes of one machine it showed none, but there the slow node was probably not full.
In one run each, p99 at 60, 90 and 120 audits a second was 206, 420 and 682 ms with it, and 203, 415 and 440 ms without. So the gain is known only from the model.
