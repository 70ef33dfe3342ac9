# Admission: refuse whole queries when a node that they need has a standing queue

## The problem

The promise is that overload refuses new queries and never makes admitted ones late. The bottleneck is usually somebody else's hub,
several hops away, and the load comes through hundreds of origins that each look idle. Yet 2,000 audits at once must be let in.
So a burst and a lasting overload, which look alike at first, need opposite answers.

The [second control](#history) measured each frame's delay on the network, and so took a retransmission for a queue. On 100 machines with
0.5% loss it refused 4 to 6% of audits at a quarter of their capacity. It also had four gates, and refused an overload only after seconds.

## The control now

- **The signal** is a `Load`, which rides on a query's messages. Each worker adds what it sees in its own `RunQueue`: its *standing queue*
  (the fewest queries that were waiting in the last 100 to 200 ms, as in CoDel), how long this query waited for others, and how long it worked.
  No clock is compared with another, so distance and loss add nothing. A length needs no constant that depends on what a row costs.
- **A `Window`** limits the running queries. Each query turns its load into a *pressure*, where 1 is the target, and changes the window by about
  one minus that. The node's window aims at a standing queue of 12. Each token has a window too, for queries that both work and wait for long.
- **A waiting query is refused in its first second** if a window is congested and the queue is both too long and still growing. A burst's
  queue has stopped growing by then, so it is kept.
- **A response is held back** while load threatens the query, so that a late one gets 429 and not `deadline`. We call that query *withdrawn*,
  and count it as a miss.

`Exemptions` and a queue for heavy tokens were added afterwards, and the figures below are without them.
At b9e5fb8 the control was 266 lines of code, without comments, where the four gates and `OneWayDelay` had 383. That leaves out the measuring, in the engine.

## The rivals

All three ran in a new [simulation](../docs/simulation.md#under-load) with the real engine. Constants were tuned on seeds 1 and 7, and this
is seed 3. There are 400 nodes with a capacity of 400 audits a second, 40 ms round trips, jitter and 0.5% loss, unless the row says otherwise.
Deadlines are 10 s, and overloads last 30 s. *Missed* is withdrawn or late, among those that started. *Slow* refusals took over a second.

| | second control, 8b565e7 | a window on the query's own waiting, 33b9fda | **on the standing queue, b9e5fb8** |
|---|---|---|---|
| half load, just after the network worsens: refused; p99 | 1.4%; 4.6 s | none; 1.7 s | none; 1.7 s |
| 3×: missed; slow; answers a second | 11%; 27%; 491 | 7.0%; 5.2%; 484 | 0.06%; 0.8%; 442 |
| 10× | 14%; 15%; 469 | 5.4%; 4.1%; 476 | 0.08%; 0.3%; 439 |
| 3×, on 12 nodes at 2 ms, capacity 200 | 1.1%; 16%; 264 | 0.06%; 0.7%; 216 | none; none; 252 |
| the same, with the network as the bottleneck | none; 14%; 214 | 0.3%; 1.2%; 203 | 0.3%; 0.2%; 200 |
| 2,000 at once, at 2 ms: complete; the last | 1,995; 6.2 s | all; 7.3 s | all; 5.6 s |
| one core, with a large audit every 5 s: refused of 204 | none | 100 | none, but p99 was 4.1 s |
| beside one token's flood: served of 200 | 2 | 6 | 140 |

**A query's own waiting is a poor signal.** The scheduler lets small queries pass a saturated hub, so those that cause the load feel none of
it, while large ones starve and only their origins slow down. Every query that passes sees the length of the queue.

On real processes the order is less clear. Four nodes and the driver shared three cores of a busy machine, with 100 peers and 2 million facts.
Each is one run of `tools/bench` with `--deadline 10 --writes 100`. Goodput moved by half between runs of nearly the same code, so it ranks nothing.

| complete; withdrawn; refusals within 1 s | 8b565e7 | 33b9fda | b9e5fb8 | b9e5fb8, with a tighter target for waiting |
|---|---|---|---|---|
| 30 a second for 10 s, on new JVMs | 93; 0; 69% | 74; 0; 90% | 44; **20**; 76% | 63; 0; 92% |
| 500 a second for 20 s | 1,167; 2; 67% | 1,551; 0; 83% | 1,638; 4; 83% | 1,512; 5, and 3 failed; 62% |
| 300 a second for 20 s | 3,062; 0; 79% | 3,215; 0; 92% | 2,601; 4; 86% | 3,690; 3; 98% |
| 500 at once: all complete, the last after | 4.5 s | 5.6 s | 5.0 s | 3.6 s |

With the benchmark's relay, b9e5fb8 refused none of 77 audits at 8 a second from cold, and none of 395 at 20 a second just after the network had
changed from 2 ms to 40 ms with jitter and 0.5% loss. Those JVMs ran only the quick compiler.

None refused anything at 60 a second once warm, and none ended a query with `deadline`. The driver itself ran up to 0.6 s late, which counts
against the second. Where processes share cores, much of the queue is the kernel's, which a worker's queue shows only in part. So the rival did better
there. We chose the standing queue because members have their own machines, and there the rival misses by far.

## What failed on the way

These were switches in a working copy, on earlier versions of the simulation.

- **With no view of the network at all,** an overload of one interface collapsed: 12,400 of 14,500 started queries missed. So there is a last
  resort. A finished query whose mean hop took a hundredth of its deadline counts as pressure.
- **Giving large queries three quarters of a worker** evened out the waiting, but refused queries at 0.8× load. A head start within their own third, for
  those that have waited far longer than they have worked, removed most of the misses instead.
- **Charging a token for its queries' waiting** punished a flood's victims, which wait too. Charging for the lesser of waiting and working does not.
- **Charging a token for every costly query** shut out its own small ones after one large audit. One costly query at a time is now free.
- **The tighter target** in the last column is a sixteenth of the deadline for the wait beyond twice the work, in place of a quarter for all of it.
  It mended the cold start, but in the simulation a flood's victims were then refused (17 of 200 served), and three cases of `LoadTest` failed. An eighth failed one.

## Known limits

- On new JVMs that are short of cores, a few very slow queries make a short queue, so too many start and some are withdrawn.
- At the start of an overload, small origins keep a few queries that they refuse later. The share of slow refusals falls as the overload goes on.
- A burst that takes a whole second to arrive looks like an overload: 12 to 21% of it was refused.
- A flood of costly queries can fill a one-core origin for its first seconds, and other tokens' queries are then refused too.
- With the queue for heavy tokens, the row above for one core and a large audit refused 45 of 204 and withdrew 3. There one token asks all the audits.
- A queue in the network is seen late, and a network whose hops always take a hundredth of the deadline is throttled.
- A withdrawn query has been disclosed to the peers that it reached. While its origin is congested, one that is too big in itself gets 429 and not `deadline`.
- A query whose response began just before a surge can still be late.
- Time before the request is read, as in the kernel's queue of connections, is not seen.

## History

The rest of this note describes the first two controls, under the names that their classes had then ([translation](names.md)).

### The signal of the first two controls

| option | why not, or why |
|---|---|
| the origin's own queue | It is empty when the hub is the trouble. |
| each node's queue delay, in heartbeats (the first design) | There are no heartbeats (see [failure-detection.md](failure-detection.md)). And an audit meets some 200 nodes, so the worst of them is nearly always having a bad moment. A hub that is crossed twice can also afford far more delay than nodes on a 60-hop loop. |
| a query's elapsed time, as concurrency-limit libraries use | Answers range from 10 rows to a million, and 60 hops at 40 ms take over a second with no load at all. |
| **time spent in queues, along the query's longest chain of messages** | It is exactly the part of the wait that load adds. It rides beside the hop count (`Trail`), at a byte or two a frame. |

These were weighed by argument. Only the last was built.

### The first control

This was the design until b17d0f4. Each origin keeps a congestion `Window`, as TCP does. It shrinks when a query reports more queueing than an eighth of its time (at
most a second), and can go below one query by pausing between them. In front of it is a `Lobby`. A query that finds no room waits there
unstarted, so it can still be refused honestly, for up to 55% of its time. Once a wait of a second or more has been in vain, the
load is taken to be lasting, and newcomers wait only 100 ms. Auditors take turns.

#### What went wrong

All of these are single runs of `tools/bench run --deadline 10` with 400 peers, 20 million facts and 12 nodes on 16 cores of a busy machine.
[docs/performance.md](../docs/performance.md) and [docs/scale.md](../docs/scale.md) have the figures that count.

**The guarantee swallowed the window.** So that one auditor's long queries could not starve the rest, anyone could run two queries while
all was calm. With 400 auditors that is 800 queries before any feedback. Warm nodes survived it, and cold ones did not:

| 300 audits/s for 15 s, on JVMs just started | complete | refused | admitted, and late |
|---|---|---|---|
| two each, for everyone (af1e0e8) | 170 | 3,834 | **432** |
| only while few auditors are running | 330 | 4,067 | 10 |

Ten are still late, because a cold JVM takes about a second of CPU for an audit, and even the first window is too much for that.
Once warm, af1e0e8 had none late of 2,566 admitted at 700 a second, and 1 of 2,437 at 2,000 a second.

**Patience was too short for a burst.** At first a query waited for 40% of its time. On those 16 cores, 2,000 at once had 992 refused after 4 s,
though none that was admitted was late. No policy fits 170 CPU-seconds into 4 s there. Longer patience admits more of a burst, and leaves a
large query that starts last less time, so 55% is a compromise and not a measured optimum.

### The second control

At full size the first control admitted half of a burst, and a fifth of what it admitted at 10× overload was late. We wrote a model to find
out why: `Consortium`, which is in the tests at 54bb515, puts a real `Lobby` at each node, with Zipf origins and suppliers, audits of log-normal size (median
1,000 rows, p99 50,000) and loops of 30 to 60 hops. Either 400 nodes have a machine each, or 12 share 12 cores. It knows nothing of
packets, batching or compiling. The constants were tuned on seed 1; the table is seed 2.

```sh
mvn -q -Dquick -pl server -am test-compile
java -cp server/target/classes:server/target/test-classes org.peerlog.node.admission.AdmissionStudy 2
```

Each cell is *first control, seeing a quarter of the queueing* / *first control, seeing all* / **now**, at 2cfc4a4. Deadlines are 10 s, and
overloads last 20 s. *Withdrawn* queries were refused after they had begun. The first control ran through an adapter, which is not kept.

| nodes, capacity a second, ms a hop | of 2,000 at once, on time | 3×: late | withdrawn | 10×: late | withdrawn | goodput at 3× and 10× |
|---|---|---|---|---|---|---|
| 400, 150, 3 | 1,257 / 1,107 / **1,373** | 213 / 2 / **0** | 9 | 992 / 129 / **2** | 16 | 114, 137 |
| 400, 250, 3 | 1,619 / 1,504 / **2,000** | 222 / 0 / **0** | 4 | 458 / 2 / **0** | 9 | 220, 213 |
| 400, 250, 20 | 1,571 / 1,345 / **1,974** | 368 / 1 / **0** | 35 | 698 / 9 / **0** | 29 | 216, 183 |
| 400, 800, 3 | all | 86 / 0 / **0** | 0 | 105 / 0 / **0** | 0 | 790, 787 |
| 12, 150, 0.5 | 1,034 / 938 / **1,420** | 19 / 0 / **0** | 0 | 11 / 0 / **0** | 1 | 142, 156 |
| 12, 250, 0.5 | 1,559 / 1,454 / **2,000** | 16 / 0 / **0** | 0 | 4 / 0 / **0** | 0 | 250, 234 |
| 12, 800, 0.5 | all | 11 / 0 / **0** | 0 | 1 / 0 / **0** | 0 | 776, 816 |

**Most of the lateness was blindness, not the control.** With the whole signal, the first control is late only in the first row, and with
a quarter of it, it fails about as the real machines did. The quarter is a guess that fits, not a measurement. Bursts were the control's
own fault. The price of the new one is up to a quarter of the capacity at 400 origins, where the first lost up to 14% with the same signal.

#### What changed

- **The signal covers the whole way.** Each frame ends in two bytes of its sender's clock, and `Transit` takes the least recent difference
  for offset and distance, as LEDBAT does. The rest is queueing, wherever it was. A site's wait between its slices counts too.
- **The window steers for a delay,** a twentieth of the deadline, by ratio and not by steps. It starts at two for each worker, and can
  triple in a round. A small window tolerates more delay than a large one, which evens out the origins at one bottleneck.
- **A burst may wait for seven eighths of its time.** An `Overload` is told from it by arrivals that still outpace starts when the queue is a
  quarter of a deadline old. Then newcomers go first and wait 100 ms at most, and the old queue is refused at half its time.
- **`Probation`.** A query's size can't be known before it runs, but nothing obliges the origin to say 200 before it has finished. In a crowd
  its rows are held, and if queues have taken a third of its time when the deadline is near, it gets 429. A query that runs alone or
  mostly without queueing is confirmed after 100 to 400 ms, so a runaway on a quiet node still ends with `deadline` or `limit`.

Probation would make any control look punctual, by renaming its failures. So we judge the control by late **and** withdrawn queries, and
`peerlog_query_withdrawn_total` counts the latter. By that stricter measure the model misses 99.9% in its first three rows.

#### Options that lost

In the model, on seed 1, each against the design as it then stood. They were switches in a working copy, and have no commits. Figures are
queries withdrawn at 3× and 10×, with 400 nodes at 250 a second.

| option | with | without | |
|---|---|---|---|
| A target of a tenth of the deadline | 24, 50 | 5, 16 | |
| A first window of four for each worker | 5, 16 | 9, 2 | The least window was halved too. At 150 a second, 6 were late with four, and none with two |
| Cut the window on a running query's reports | 3, 13 | 8, 11 | Not to be told from noise. Reports now feed only probation |
| Refuse by predicted finish: less time left than twice the recent queueing | 3, 2 | 3, 2 | No gain. At four times, 12 nodes served 1,707 of a burst that fitted |
| Keep the old queue to the end in an overload | 8, 11 | 3, 2 | |
| Raise the target after a long wait in the lobby | 12, 8 | 3, 2 | |
| Raise it fourfold while a burst drains | 18, 9 | 7, 4 | On real nodes, 800 at once ended in 6.6 and 7.4 s, against 7.2 and 7.5 |

Not built: learning from other origins' passing messages, since a hub that my queries never meet would throttle me; and elapsed time for
each hop, which mistakes a far route for load.

#### On real nodes

Four nodes and the driver on four cores of a busy machine, 100 peers and 2 million facts, warm; `tools/bench run` and `burst` with
`--deadline 10 --writes 100`, once each, just before 2cfc4a4. At 70 a second p99 was 1 s.

| | complete | refused | of those, withdrawn | incomplete | on time at the client | goodput |
|---|---|---|---|---|---|---|
| 300 a second | 2,019 | 3,838 | 1 | 0 | 99.95% | 95 |
| 1,000 a second | 2,553 | 17,563 | 1 | 0 | 99.84%; the driver itself was 0.9 s late at p99 | 120 |
| 800 at once, four times | all, in 5.7 to 7.5 s | 0 | 0 | 0 | all | 107 to 140 |

Side by side on two cores each, with three nodes and the driver, the first control and b17d0f4 gave a mixed result:

| complete, refused, incomplete | first | second |
|---|---|---|
| 100 a second, on JVMs just started | 198, 1,320, 11, and 14 failed; 75% on time | 176, 1,365, 2; 98.9% on time |
| then 60 a second | 2,001, 0, 166 | 1,510, 657, 0 |
| 500 at once, after an overload in which both drivers broke down | 500, 0, 0 | 444, 56, 0 |

So **on starved cores the second control is punctual at the cost of a fifth of the goodput.** The refusals in the burst probably came from
the last fault below, but that pair was not run again.

#### Wrong guesses

- That the wait for a first slice was all of a worker's queueing. The first real run had 156 of 1,708 admitted queries late, and seemingly
  unqueued: they were waiting for their second slice. Counting that, and confirming nobody while the origin is congested, left none.
- That 3 s of queue means overload whatever the deadline. Cold nodes refused audits that had 27 s to spare.
- That a verdict should weigh as one of the queries still running. A burst's largest query ends last and alone, and took a window from 15 to 0.4.
