# Going to 400 machines

The results, the machines and the commands are in [journal/results/scale.md](results/scale.md). This is what each step taught. Every run was short
and most were made once, on virtual machines whose network is a tunnel on their own cores.

## 40 machines: the cost is packets

At 62c16b2, 40 machines saturated near 150 audits a second, though no node used more than 0.4 of its one core. `top` showed why: Java 35%,
the tunnel 38%, stolen 25%. An audit was 1,400 frames, against 300 on 10 machines. We had expected batches to grow by themselves under
load. They hardly did: 1.2 frames to a write. A site answers each small message at once, with a report and more small messages.

| option | |
|---|---|
| Delay every flush | Not built. A link carries too few frames to share a write, and a loop would pay at each of 60 hops. |
| **Rest between a query's slices** (`Pace`, 641fd76) | Only messages that arrive side by side earn a rest, 2 ms each up to 24, so a chain never waits. |
| **Hold reports** (`Mailroom`, b76ee23) | Only the verdict waits. At 400 machines there were 0.8 writes a frame with it; it was not measured alone. |

| audits/s | frames an audit, without and with rests | p50, ms | p99, ms |
|---|---|---|---|
| 100, second minute | 1,367, 895 | 133, 163 | 1,836, 1,898 |
| 150 | 1,431, 1,000 | 322, 328 | 6,571, 4,239 |
| 200 | 1,345, 1,034 | 1,290, 2,235 | both refused some; goodput 157, 134 |

So rests cut frames by about 30%, and **were not shown to raise the peak.** Other commits lie between the two columns, and the JVMs were
not equally warm. They also cost latency: on a small cluster an unloaded audit went from 60 to 341 ms, so 2318442 turns them off up to 16
nodes, and at the origin. That change was not run at 400. Both were later replaced by [sorting at the origin](sorting-office.md).

## 400 machines, first try: collapse

At 35592ac, 50 audits a second gave 337 complete answers of 1,500, and none wrong. Links were lost 5,669 times in 30 s.

1. This network forgets a path that has been quiet for 30 s, and can take seconds to set it up again. A mesh at rest sent nothing, which
   we had counted as a virtue. So healthy nodes missed their 1 s pings.
2. Each lost link restarted every query that used it, every 50 ms; one log shows attempt 73. Later attempts carry their pinned versions
   in every frame, so frames averaged 1 kB, and hubs sent 40 MiB/s, against under 1 when healthy. That lost more links.

Three changes went in together, with rests and held reports, so we can't say how much each gave: TCP keepalive after 15 s (17d80ec), a
back-off that doubles up to 1.6 s (b6b24c4), and `links.patience = 3s` for this network. Overload then lost 3 to 7 links a run. **The
default patience was not tried again,** and 3 s alone spends the whole allowance for a paused node.

A failed dial at start-up was not repeated until a query needed the link. A dozen nodes lacked up to 50 links each, and the
first queries to use those stalled; some ended incomplete, naming peers whose nodes were running but could not be reached in time.
Dials are now repeated (1c98523), and [one timer has become two](failover.md#suspicion).

## Warming up takes minutes

Each of 400 JVMs compiles the same code, and most see little traffic. At 30 audits a second, successive runs used 91, 38 and 27 cores,
with p99 beyond the 10 s deadline, then 2.3 s, then 0.84 s. The launcher's lighter inlining (6f55370) came too late for these runs.

A mistake of ours: `-XX:+AlwaysPreTouch` without a fixed heap. On the 4-core machines G1 shrank the heap, and we saw a pause of 3.1 s,
apparently to touch it again, which cost that hub 20 links. We set `MaxHeapFreeRatio` to 100 on the running nodes. Give `-Xms` too, or neither.

## Admission does not hold at 400 origins

On 40 machines, over 99% of the admitted met their deadline at 10× overload; on 400, 78%. Our reading, untested: hundreds of origins each
start with a window of four and learn only from finished queries, and time spent in the kernel and the tunnel is not in the queue delay
that they learn from. That led to [the second control](admission.md).

## 400 machines again: from 60 audits a second to 400

Four things changed between the two runs, and only the first was measured alone on real machines.

| change | what it answered | its own evidence |
|---|---|---|
| [Sorting at the origin](sorting-office.md) | packets at hubs | a third of the frames; on 100 machines, p50 at 200 a second fell from 1.9 s to 0.4 |
| [Packs](packs.md) | most reads miss the cache at this size | reading fell from 53% of a node to 22% |
| [Suspicion](failover.md) | a patience of 3 s spent the whole allowance for a pause | a pause now costs p99 0.85 s, against 4.4 |
| [A second admission control](admission.md) | 400 origins overshot | at 3× overload, 99.2% on time even counting withdrawals, against 96% |

We rehearsed on 100 machines, since 40 don't show the fan-out. That showed two things in time.

- **One driver can't make an overload.** At 2,000 audits a second it held 18,000 connections, filled its eight cores, and blamed the
  nodes: two thirds of its audits failed while the node that we watched was a third idle. Four drivers sent 3,500 a second on time, and none failed.
- **A rise in a route's delay looks like load** until admission's baseline has aged, which takes up to a minute.

Warming up is now the weak point. For two minutes the consortium refused audits at the target rate, and for ten more, single small nodes
went on filling most of their core for a while, apparently packing. That is our reading of why the first runs at 300 and 400 a second
had worse tails than the later ones. Packs that survive a restart, and are built as a load ends, would be the next step.

## Power loss found a bug in the client

The first run of `tools/faults watch` never ended. Four writes of rules were waiting on connections to machines that had lost power, which
close nothing, and such a write may take a day. The run finished, with every promise kept, only after we reset those sockets by hand.
Since c0c0547 the client asks each second whether the node is still there. The same faults then passed, and the run ended by itself; one try
in between never began, because the driver could not reach a machine. A node that is back within a second or two can still go unnoticed.

## Wrong guesses

- Loading would be the hard part. It took six minutes, and under 30 bytes of disk a fact on the three nodes that we looked at.
- The busiest origin, with a tenth of all reports, would saturate first. Suppliers did, so 8 of the 20 large machines were probably misplaced.
- Several drivers would be needed. One used two of its eight cores at 600 audits a second, so we concluded that one was enough. It was not, for overload.
