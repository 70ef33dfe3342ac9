# Visits at the origin

[One walk](one-walk.md) has the design, and [visits with no state](stateless-visits.md) the answering node's half.

## The problem

At 0.3.0 a walk's visit was a message in the ledger. Each node that it reached opened a site, reported one or more times, and was sent a `Finish`. Calls also went directly from site to site, and as starts of paths.
A cold audit took about 1,300 frames at 400 nodes, against a floor of 250. A portfolio was paced by a fixed rate of bytes, which knew nothing of any supplier.

## What we built

**A visit is outside the ledger.** Its reply leaves nothing in the node's hands, so the walk is over when no visit is out, no call is due, and the ledger of the tables is settled.
`PulledWalk` takes a reply in two passes. The first numbers every call, and the second enters the records, so a reply that is garbled halfway can't leave a subgoal done whose calls are unknown. `enter` is the one place where a record reaches the table.

**One queue of numbers for each node,** emptied at one of two paces.

| | when a node's calls leave | visits out to it |
|---|---|---|
| an audit | with the next round, or as soon as 256 are due | one, or up to 8 full ones, so that both ends work at once |
| over 4,096 calls, with more than two minutes left | at 256 calls, after a second, or when no visit is out at all | one, as large as its last credit |

[The first night](first-night.md) has since changed the second line. A long walk asks nodes not to follow their own calls, so each part is fetched once. When it has under 64 calls in hand it lets them, or a chain within one peer would take a round trip for each part.

**Paths.** Hints, checks and their replies ride in visits, and the origin opens the replies. The code that chains tickets (`LinkChecks`) is shared with the tables, which still have starts.

**Tables and nodes of 0.3.0** get the old ledgered message. Once a peer has had two calls in a row without a record, its calls go there at once, which saves a round trip for each.

**The end** rides in the next visit to that node, or leaves by itself after 10 s. It leaves at once if the query touched at most 16 nodes and the origin is not busy.
A resumed walk's visits carry its pins, so a retry no longer opens a site on every node.

## What each change gave

`RelayBenchmark`: real engines on a made-up network of 400 nodes, 8 billion facts and 40 ms. There are 600 audits at 200 a second, each asked at its subject's maker, and a first pass has taught their loops. Nothing is kept at an origin.
Each line is one run, which its seed fixes. No constant was tuned on it.

```sh
tools/test-java -Xmx5g -Dseed=46229 -Dfacts=8000000000 -Dmodes=true -Dwrites=1000 -Dframe=40 -Dpacket=60 -DatMaker=true -Dprobes=false -Dcertifiers=false \
  org.peerlog.datalog.engine.RelayBenchmark 400 200,40,0,0,200,600,71 wait,10 200,40,0,0,200,600,71 10,40,0,0,200,300,71
```

| | frames | of which | p50, p99, ms | mean load |
|---|---|---|---|---|
| before | 1,292 | 294 visits, 563 reports, 208 direct, 99 bundles, 127 ends | 369, 830 | 12% |
| visits with no state | 810 | 372 visits, 372 replies, 67 ends | 342, 660 | 9% |
| and a check brings its record | **772** | 352, 352, 67 | 329, 636 | 8% |
| a tenth of members ask a certifier: before | 1,438 | | 398, 841 | 14% |
| the same, after | 1,064 | 352, 352, 56 ends, and 305 for tables | 401, 736 | |

The goal was 750. Ends that waited longer would meet it, but each is a reader that a copy must tell its partner of.

**What it costs.**

| | before: frames; p50, p99 | after |
|---|---|---|
| idle nodes, 10 audits a second | 1,626; 239, 693 | 824; **314**, 629 |
| the first pass, with no loop known | 1,431; 655, 2,246 | 1,138; 435, **2,964** |

The first is the price of deleting direct calls, which halved a hop while nodes were idle. The second is why [probes](probes.md) came first.

## A lost reply

Links promise only that a frame's *sender* hears of its loss, perhaps not until it probes. A site was told to probe, and reported the fault. A node that has answered a visit forgets it, so a lost reply stalled the query until its deadline.
One seed in about 2,500 showed that.

| option | |
|---|---|
| Tell the node to probe, as before | It may hold nothing by then with which to report |
| Send the visit again | Under the same id it is dropped while the node remembers it. Under a new id it doubles the work of a node that is only behind |
| **Send an empty visit after it** | Built. A node answers in order, so if that reply comes first, the calls are made again, in the same attempt |

## A node with a backlog

On 400 machines, four slow suppliers set the pace for all while the mean machine was two thirds idle. Every frame tells of its sender's backlog. An origin that hears of 48 ms or more now routes new attempts to that node's partners for about 2 s,
and for twice as long each time that it finds the backlog again, up to about 32 s. [Choosing by load failed before](balancing-copies.md) among neighbours that were all full. So a node is not avoided if a partner has lately been an eighth as far behind ([it was half, and forgotten too soon](overload.md#booking-on-the-new-walk); the figures below are from then), nor among 16 nodes or fewer.

In the model, with four suppliers eight times as slow (`-Dslow=21,35,59,62`, and the runs `20,40,0,0,200,2000,72 wait,10 200,40,0,0,200,2000,72`):

| | p50, p90, p99, ms | the slow nodes' load, % | frames |
|---|---|---|---|
| no node tells of its backlog | 822, 3,428, 4,868 | 134, 134, 126, 76 | 818 |
| origins avoid them | 384, 963, 1,855 | 94, 87, 85, 60 | 751 |

The model's backlog is how long frames have waited, and it has no admission. With nodes only four times as slow, which were about 90% busy, it changed little: p99 went from 3,527 to 3,476 ms, in a run where loops were unknown.

An origin uses nodes of its own parity, so it seldom knows a partner's backlog before it has sent work there. Twins would mend that. A visit that is late is not yet sent to the other copy.

## What we kept, and rejected

- **The beat went.** It had saved 3 packets in 673, and was never run at the rates that it was built for. `BulkBudget` went too.
- **Tables keep** the relay of sealed batches, the choice of direct batches, and a `Finish` that waits for a packet to share. Queries that are no walks rest on them, and so do certifiers.
- **Queues of encoded subgoals** came first, since the table could not give a subgoal by its number. Once it could, they became ints.
- **A reply with no record is taken as garbled,** and so is a record of another node's peer. A report's false entries are only ignored, since an honest site may be tricked into making them.

## What we got wrong

- The benchmark's stand-in for a store ignored pins. Sites had held their snapshots, so that never showed. A node that had dropped an idle visit's snapshot then read a later version, and the query retried until its deadline.
- The simulation's liar marks its calls as kept. Its tables now report calls to its own peers too, so it was hiding its own facts, which no protocol can notice. It now spares those.
- Two planted bugs seemed to be caught, at one and the same seed, and were not once the liar was mended. A forged record with no answers hides a peer from the oracle too, so it now has a false answer.
  The other bug, that any node may reply to a visit, is hidden by the check of each record's peer, and left the list.
- An older planted bug, in answers that the origin's tables work on, survived 3,000 seeds, since no walk of the simulation had such answers. One has now, and seed 9 finds it.

## Tests

The simulation has visits in every mode. A quarter of its seeds mix releases, and the limits for long walks follow `EngineLimits`, so that small graphs meet them.
Its liar replies to others' visits and checks, adds records of others' peers to its own replies, and poses as the origin. `tools/plant-bugs` has eight more bugs.

An independent review of the changed tests found two that guard less than before.

- **The simulation's check that all is freed** gives memory about 11 s more in a run that had visits, since a query's end waits for the next visit. Tables keep the old limit, but their bytes are counted only at the later time. A lasting leak is still caught.
- **The hostile member on real processes** tells its false replies only in wire 18. A forged `VisitReply` is tried in unit tests and in the simulation alone.
