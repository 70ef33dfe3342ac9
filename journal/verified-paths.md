# Verified paths

[Tickets](path-tickets.md) have since replaced the opt-in, the walks and the sweeps.

## The problem

At 40 ms between members the audit's p99 was 2.6 s on 100 machines, against a goal of 1 s. About half of the audits meet a supply loop, which is 30 to 60
tail calls, one after another. Without its loops, the Keelworks graph needs 10 hops at p99. The [relay](relay-rounds.md) can't help, since a chain has nothing to merge.

Remembering the answers below a loop would copy other members' facts, and would be stale after any write. So we remember only *where the chain went*, and have each query
confirm it.

## How a query uses a path

A subgoal on a long chain is a **link**. Its peer gives it an id, which is a keyed hash. The link's **successors** are its tail calls to other links, each with the id that the
callee itself gave. Its **path** is the ids of up to 256 links beyond it.

1. **Hint.** A call reaches a link, and is evaluated as ever. The site also sends the path to the call's return address, whose site reports it to the origin.
2. **Check.** In the relay's next round the origin asks every link on the path which successors it calls now. The link pins its peer, expands the subgoal, and replies with ids.
3. **Start.** The origin follows the replies from the link that was really called. It makes their versions the query's, and tells the site of the return address, which calls all those
   links by id. That site is the origin's own, so the starts leave with the next round.

A start is a call that the chain would have made anyway, and the later real call is dropped as a repeat. So the answer rests on one thing besides the checks: that a
successor's id stands for that subgoal. That came from the successor's own primary, and no write can make it untrue. The path is only a list of whom to ask.

| trap | what we do |
|---|---|
| A peer on a stale path learns a tag, and can then [add rows](lying-member.md) | A check has no tag and no return address. Only a start has |
| The check and the start read different versions | A check pins the snapshot that a later call uses |
| A row leaves before the version that led to it is known, and failover reads another | The origin adopts each reply's version before it starts what lies beyond |
| A peer that was only checked is in the verdict, or is blamed | Its pin is not reported, checks are outside the ledger, and its faults are ignored until a call reaches it |
| A start brings back a continuation that the chain would have dropped | Only a relation that is exported to all and joins no other peer's answers can be a link. Each check tests that again |
| The origin learns the tag of another peer's call | Only a call that answers to the origin's node gets a hint. The origin could otherwise [start any link for another peer's call](bugs/B133-origin-starts-links-for-others.md) |
| A walk or an id gets round a mode | A relation with a mode takes no part, unless its owner opts in. The figures below for the standard rules are from before that |
| Failover uses the other copy | Only the primary makes ids, and it copies each link to the replica |

## How paths are learnt

Queries alone teach too slowly: in a model of full size, 7% of audits still met an unknown loop after ten minutes. So there is one mechanism with two triggers.

- A **walk** follows all the tail calls below one subgoal, with no answers and no return address. It follows all, since on a loop that carries sub-assemblies a random walk falls off
  at once. It stops at a link. Each call of its first subgoal beyond two halves the chance that it sets out.
- A walk that is 12 hops deep becomes a **mapping**. A query that is 20 hops deep begins a walk, which needs only six more. In a mapping each subgoal that calls another peer becomes a link, and replies
  to its callers with what lies beyond it. So the paths grow backwards along the chain, and twice round a loop. The longest branch goes first, and a path of 12 links or fewer is not kept.
- A link is **whole** if its path leads back to it or is full. Others may lack something, so they are [mapped again](#mapping-again).
- Once a walk has brought a goal to a peer, that peer **sweeps** it: it begins walks from a random eighth of the keys that the goal's rules look up. A loop of 30 links is then
  missed with a chance of under 2%, before counting the walks that enter it from above. A consortium whose queries never go deep never walks.

All of it runs only while the worker has no query to run, and its frames are [paced](#pacing-the-learning). The links and the list of finished sweeps are saved in `data/paths`.

## The first version, measured

The figures of this section are from before [the work below](#mapping-again), and from an earlier form of the model.

`RelayBenchmark` runs the real engine on a made-up network and clock: 100 nodes, 400 peers, 20 million facts, 100 audits a second, 40 ms. Each cell is one run of 600 audits, so a p99 rests on
six. The audits are of subjects never asked before, from streams that we had not run while tuning; the graph's seed is the one that we tuned on. Nothing is written during a run. The lossy network has 10 ms of jitter, and holds 0.5% of
the frames for 200 ms. Cells are p50 / p90 / p99 in ms, and then the frames for an audit, those of learning included.

| graph | | without paths | with |
|---|---|---|---|
| the main job | from cold | 401 / 1,476 / 1,843; 653 | 388 / 1,374 / 1,818; 996 |
| | learnt | 409 / 1,489 / 1,901; 696 | **373 / 566 / 825; 535** |
| | learnt, lossy | 752 / 2,035 / 2,521; 680 | 636 / 1,001 / 1,368; 614 |
| [thousands of loops](workload.md) | from cold | 412 / 3,085 / 5,658; 1,246 | 422 / 2,724 / 5,070; 2,947 |
| | learnt | 415 / 3,165 / 5,736; 1,373 | **403 / 664 / 1,056; 631** |
| | learnt, lossy | 820 / 4,388 / 6,200; 1,253 | 713 / 1,232 / 1,694; 744 |

Learning the main job's graph took 34 s, 390,000 walks, 4.2 million visits and 210,000 frames, and the fullest node held 5.9 MB. Afterwards it was 0.7% of the frames, and 1.3% on the lossy network.
With thousands of loops it took 39 s, a million frames and 14 MB, and was afterwards 1.9% and 3.5%. **That graph misses both goals in this model,** which are 1 s, and 1.5 s with loss.
The model charges nothing for a walk's CPU.

On real processes at 40 ms (one machine, 5 nodes, 100 peers, 2 million facts, seed 9, 10 audits and 100 writes a second, about 300 audits a run, none wrong), about a minute after the first audit, and before the last change below:

| | the graph's hops at p99 | p50 / p99, ms | with `--fresh` |
|---|---|---|---|
| the `upstream` form under the standard rules | 59 | 176 / 387 | 174 / 320 |
| thousands of loops, which writes break and mend | 143 | 282 / 666 | 284 / 646 |

On [100 machines](results/scale/100-machines-2e2f53d.md) the model held for the main job, with a p99 of 0.85 s, and 1.06 s with loss. **It did not hold for thousands of loops:** p99 was 1.5 s, and p90 0.8 s. Before the last change below they were
1.7 s and 1.0 s, on another seed. Stopping the writes then changed nothing, and a quarter of the load gave 1.4 s.

[The simulation](simulation.md#after-verified-paths) covers stale, false and hostile hints.

## What we tried for the first version, and what went wrong

Each is named by the subject of its commit. The figures are p99 once learnt, on the main job and on thousands of loops, with the audits that we tuned on.

| mapping | p99, ms | |
|---|---|---|
| The node that begins it gathers the edges, and sends each link its path ("Cross long chains of tail calls by verified paths") | 711; 924 | Any member could begin one, and so write itself into an honest link's path. It would then have heard of every audit that reached that part. Mappings that met also repeated each other: 33 million visits, where 4.5 million do now |
| Whole paths go backwards, at most 32 times for a link ("Take a link's path only from its own callees") | 824; 1,182 | In the guard's braid of 20,000 parts every link begins a mapping at once. The replies overflowed the walkers' queues, and other loops lost steps |
| Of mappings that meet, only the greatest goes on ("Let the greatest of the mappings that meet go on alone") | 1,261; 2,004 | The queues still overflowed, and one lost step now stopped a whole loop |
| Only what is new goes backwards ("Send only what is new along a mapped chain") | 787; 1,012 | On audits that we had not tuned on, it gave 785 and **1,813**. Every reply caused one of its own, so the braid still filled the queues |
| **The same, with one reply for all that have queued up** ("Answer all the replies that have queued up for a candidate") | 715; 902, on those same new audits | Kept. No queue overflows. The table above is from yet another stream |

- **A node that loses its file of hints gave its links new ids,** and other nodes' links kept the old ones. After one node of three had lost it, a loop of 90 peers was back to 7 hops in 4 s. When a second node lost it
  soon after, two origins in three still took over 50 hops 100 s later. We guessed that a deep query should ask for a mapping even where it finds a link (a95c1f7). In one trial of each, with one loss just after
  the learning, the loop recovered within about a minute without that change, and stayed at 23 hops with it. So we removed it. Every answer was right. [Ids now outlive the file](#mapping-again).
- **Walks had no bound on their work at first.** A rule that counts upwards with two tail calls would have kept the walkers busy for ever. Each walk and mapping now has a limit at each node.
- **A wrong guess: that paths would add traffic.** A link is visited three times, by its check, its start and the repeated real call, where it was visited once. We had planned to suppress the
  third. But the audit's frames *fell* by a fifth, because all the loops of a large audit now share a few rounds. So we did not build that, and the answer never depends on a call being left out.

Rejected by argument, with no figures:

| option | why not |
|---|---|
| Start every link at once, and hold the rows until the edges are confirmed | It saves a round, but moves facts that the query does not need, and gives the tag to peers that it does not reach |
| The link that is reached makes the checks itself | It spares the origin, but the origin would have only that link's word for other peers' versions |
| A link's id is a plain hash of its subgoal | No successors would need storing, but anyone could test a guess of a binding |
| Walks are ordinary queries with no rows | They would have ledgers, retries and blame, none of which a hint needs, and the walk's origin would hand out the paths |

The cost is about 2,200 lines of the server, twice what we aimed at. Nothing became needless, since a chain that is not known is still followed hop by hop.

## Mapping again

### Why the model was wrong

It had no writes, a tenth of the facts, and walks that cost nothing. `RelayBenchmark` now works its facts out from the graph, so it can have 200 million. It takes 250 writes a second, charges 50 µs for a visit, and gives a node 170 MB for paths.
A frame's bytes now hold up only their own query. Before, one audit of a million rows stopped its origin for over a second, and alone decided p99.

```sh
tools/test-java -Xmx11g -Dseed=202 -Dfacts=200000000 -DmanyLoops=true -Dstream=2 org.peerlog.datalog.engine.RelayBenchmark \
  100 10,40,0,0,200,50 rest 100,40,0,0,200,2000 100,40,0,0,200,2000
```

That asks 50 audits, waits until the learning is over, and then measures 2,000 audits twice. It takes about 20 minutes and 11 GB. **It shows the miss:** the old code had a p99 of 1,842 ms and then 1,440, with 13.4% and then 6.1% of the frames for learning.
The 100 machines had 1,506 ms and 7.5%. For the main job at 20 million facts the model gives 695 ms, where the machines had 846 at 200 million. So expect real machines to add about 150 ms.

We looked at the rounds of the slowest 2% of those audits, and compared the links on their loops with the graph. Of the 80, 53 met a loop in which some parts were no links, 10 one that lacked a successor, and 2 one with a short path. None met an unknown loop.
The other 15 were whole by the end of the run, when we looked. The count of successors is too high, since it includes calls within one peer. The slow audits crawl hop by hop through gaps of up to 40 parts. The relay's rounds took 40 to 60 ms, and were not the cause.

- **A mapping that failed was never repeated,** since later walks stopped at the links that it had left. It failed if a write had broken the loop just then. At 20 million facts, about 3% of the loops had gaps.
- **Walks crowded out mappings.** They shared one queue, and at 200 million facts 8% of the loops' parts never became links. This cause rests on the second table below, and not on a count of lost steps.
- The fullest nodes had used up the half of their memory that is for paths.

### What we changed

| | |
|---|---|
| Mappings go first | They have their own queue, and walks may fill only half of the room |
| Two retries | If a walk's mapping does not find its chain whole, it is repeated twice, now at intervals of 40 s. It keeps what it has heard, and no longer waits for a callee that did not reply |
| Use maps again | A check of a link which is not whole maps it again with a chance of a sixteenth. Until [later](#what-still-pays), so did half of the walks that met it. Each mapping halves the chance, so a chain that truly ends costs little. A check of a whole link has one chance in 65,536, or one in 16 if it no longer calls a successor |
| A broken loop keeps its path | Only a second mapping that finds it broken replaces it |
| Ids outlive `data/paths` | Their secret comes from the node's key. A site that is checked for a link which it lacks has the query's next calls to that peer mapped. So a lost loop is slow for the queries that first meet it |
| Sub-assemblies are links | They are started with their loop, which saves up to two rounds. That removed the count of hops below each subgoal |
| Links are kept encoded | The fullest node's 14.8 MB became 10.1, and is 13.3 with the sub-assemblies |

Each row adds to the one above, and is one run on seed 202, with 20 million facts and thousands of loops. It is of the first 2,000 audits after the learning. Later ones flatter, because queries had mended the popular loops even before: the old code's next 2,000 had 821 ms.

| | p90 / p99, ms | frames an audit | for learning |
|---|---|---|---|
| the old code | 600 / 1,118 | 624 | 3.7% |
| use maps again, and mappings go first ("Map a chain again until it is found whole") | 600 / 1,095 | 633 | 5.4% |
| retries ("Repeat a mapping twice if it does not find its chain whole") | 586 / 796 | 615 | 4.5% |
| a deep query begins a walk, where it began a mapping ("Let a deep query begin a walk, and not a mapping") | 590 / 775 | 605 | 2.4% |
| a link needs two hops below it, where it needed four (not committed) | 569 / 745 | 586 | 2.4% |
| it needs one ("Make a link of every mapped subgoal that calls another peer") | 547 / 722 | 580 | 4.1% |
| checks map again less often, and short paths are not kept ("Put the longest branch first in a path, and map short ones no more") | 550 / 746 | 567 | 1.4% |

With `-Dvisit=1000`, which overloads the hubs as they learn:

| | whole loops, of 3,152 | frames to learn |
|---|---|---|
| one queue | 2,829 | 6.5 million |
| mappings go first | 3,140 | 1.5 million |

The second row also let finished sub-assemblies make room first, which we later removed.

### Wrong guesses, and what is left

- **We expected repair by queries to be enough.** It changed nothing for p99: a large audit meets fifty loops, some for the first time, so nearly all must be right before any query comes.
- **Retries made an endless recursion six times as costly,** and `RunawayWalkTest` failed. A mapping whose first candidate has been pushed out is now not repeated.
- We did not build replies to checks that carry further paths, or change the relay. Neither showed in the slow audits once the loops were whole.
- A node that has lost its file heals only as queries use its loops. Copying the links back from the peers' other nodes would be quicker, but is another mechanism.
- The first 12 hops of a chain that is no loop never become links.
- Ids still do not expire. Each successor could give its callers a key, and a start could need a ticket that is made from that key and the attempt's id. That changes every message about paths, and we did not build it.
- This added about 90 lines to the server, where the aim was none.

## Pacing the learning

### What 100 machines showed

With the code above (6d3b037, seed 606, thousands of loops, 200 million facts, 40 ms), **both goals were still missed.** Six and a half minutes after the first audit, at 140 audits a second, p99 was 1,446 ms, and 1,835 on the lossy network.
Learning was still 10.5% of the frames. Worse, it kept the one-core machines 65 to 80% busy for three minutes at 80 audits a second, and audits were refused. In seven minutes it sent 22.5 million frames, as many as the audits, for 36 million visits.

| rows in the answer | audits | p50 / p90, ms | over 1 s |
|---|---|---|---|
| under 5,000 | 4,584 | under 520 / 700 | 28 |
| 5,000 to 20,000 | 839 | 703 / 962 | 70 |
| 20,000 to 50,000 | 148 | 878 / 1,320 | 46 |
| more | 72 | over 1,200 / 1,800 | 57 |

An audit meets about one loop for each 2,000 rows, so those counts fit gaps in 1 to 2% of the loops that are met. The last row is 1.3% of the audits, and we do not know how much of its time is for its rows.
The walks that were still beginning were as many as six nodes make, and we take those to be the largest suppliers. The model leaves similar gaps with `-Dvisit=1000`, which overloads those nodes so that they drop steps. So we tuned on that, with seed 202 and 20 million facts.

### What we changed

- **Frames leave at a steady pace,** one at a time, to the node that has waited longest: 200 a second for mappings, and 25 for walks. A lone mapping is as quick as before, and many share frames. With over 100 nodes waiting the pace rises, so that a mapping's step waits about half a second at most.
- A mapping can therefore take most of a minute, so its timers are longer, and the number of candidates follows the node's memory.
- A walk is less likely to set out into a wide tree, and a worker that is over 35% busy begins a fifth as many.
- A link's copy for the replica no longer waits among the walks, which are dropped first.

This is the pace for mappings, while learning under load with `-Dvisit=300 -Dframe=100`. Each row is one run, and the retries of the last two were slower than they are now.

| frames a second at a node | learning's frames a second, in the first 22 s | in all | p99 from 23 to 54 s | p99 once learnt, ms |
|---|---|---|---|---|
| no limit; all drafts leave every 10 ms | 36,000 | 1.24 million | 1,217 | 845 |
| 500 | 20,000 | 1.04 million | 1,207 | 827 |
| **200** | 13,000 | 0.82 million | 1,580 | 834 |
| 100 | 10,000 | 0.71 million | 2,444 | 813 |

So a lower pace costs less and learns later. The saving should be larger at full size, where the queues stay full for ten times as long.

| a walk sets out if its first subgoal has | visits | links |
|---|---|---|
| at most 6 calls, as before | 2.46 million | 421,886 |
| at most 2 | 1.28 million | 421,388 |
| 1 | 0.89 million | 379,216; it misses the guard's braid |

Two calls would be best for this graph, but would never find a loop whose parts all have three. So each call beyond two halves the chance, which with overloaded hubs makes 2.01 million visits, where the old rule made 2.81 and a limit of two 1.68.

With those hubs, all the changes together took p99 from 903 to 790 ms, and learning from 4.3% to 2.4% of the frames. The links went from 415,147 to 420,978, of about 422,000.

### What still pays

We took out one mechanism at a time, before the pacing. These are the first 2,000 audits after the learning, on seed 202.

| without | p99, ms | frames for learning | |
|---|---|---|---|
| nothing | 764 | 1.5% | |
| mapping again when a walk meets a link | 775 | 1.3% | Removed. With overloaded hubs it gave 870 against 903 |
| keeping a broken loop's path | 1,089 | 1.4% | Kept |
| mapping a partial link again when it is checked | 757 | 0.5% | Kept, since nothing else fills the gaps that two retries leave. This run has none |
| the limit on a walk's first calls | | | Kept. Visits rose fivefold, and we stopped the run |

Removing the first made `LongLoopIT` fail, and so uncovered a bug. A query's request to map one of its own node's peers was dropped, unless the query ran on the worker that learns. So a node with four workers lost three in four of them. Neither the model nor the simulation has more than one worker.

Sending the steps with the queries' frames was rejected on paper: those run between origins and sites, and most pairs of nodes share few.

### On new seeds

These are the model's, on seeds that we had never run. Each is one run of 2,000 audits at 100 a second, the first after the learning, and then 2,000 on the lossy network. The goals are 1,000 and 1,500 ms.

```sh
tools/test-java -Xmx3g -Dseed=808 -Dfacts=20000000 -DmanyLoops=true -Dstream=2 org.peerlog.datalog.engine.RelayBenchmark \
  100 10,40,0,0,200,50 rest 100,40,0,0,200,2000 100,40,10,0.5,200,2000
```

| graph | seed | p50 / p99 at 40 ms | lossy | frames for learning | p99 at 40 ms before the pacing |
|---|---|---|---|---|---|
| the main job | 808 | 370 / 705 | 710 / **1,534** | 0.3% | |
| | 909 | 360 / 689 | 675 / **1,501** | 0.2% | |
| thousands of loops | 808 | 376 / **1,013** | 735 / **1,779** | 2.3% | 795 |
| | 909 | 366 / 809 | 694 / **1,652** | 1.9% | 782 |
| | 1010 | 377 / 863 | not run | 2.9% | 921 |
| the same, with 100 million facts and slower nodes, learnt under load | 707 | 388 / 827 | 744 / **1,691** | 2.8% | |

**One run misses the goal at 40 ms, and every run misses it with loss.** The model's loss is harsher than the machines' was: there the main job had a median of 542 ms and a p99 of 1,062.

The pacing is a trade. Where no node is overloaded it learns about 0.1% fewer links, and we did not find why. On seed 808, undoing one change at a time gave 851 ms with more walks into wide trees, 902 with a shorter wait between mappings,
and 943 with walks that map again. We kept it, because the real machines were overloaded.

**On 100 machines the pacing paid** ([figures](results/hundred-machines.md#the-wait-across-the-internet); other machines and another seed than before). Learning sent 4 million frames where it had sent 22 million, and then 3% of all frames where it had sent 10%.
Refusals from cold ended after 45 s. With loss, p99 fell from 1,835 to 1,388 ms, which meets the goal. Without loss it is 1.05 s at 100 audits a second and 1.2 s or more at 180, which still misses.
The main job, whose answers are as large, is itself at 0.97 s. So we guess that the rest is mostly in the largest answers, and not in the loops.

## A dense graph

The guards on 12 nodes showed that paths had made the braid three times as slow: 290 ms at a8c792b, against 96 at 49bacc8. All of its 20,000 parts are links with full paths, and a query reaches
thousands of them before the first check comes back. Each sent its path of 2.5 kB, and the origin's site kept the memory for every one until the query ended. With heaps of 400 MB the query then ended as incomplete.

These are medians of five, once warm, on 8 nodes of a busy machine (seed 5, 2 million facts). Each row adds to the one above.

| | ms | MB sent |
|---|---|---|
| before | 260 to 310, or incomplete | 13 to 20 |
| a site sends 16 KiB of paths, and 8 bytes more for each call; a path's memory is given back once it is reported | 122 to 138 | 2.6 |
| a link's path is not copied when it is decoded (dropped) | 112 to 132 | 2.6 |
| a call finds a link's id without decoding the link, which had been a fifth of the profile (without the row above) | 91 to 96 | 2.6 |
| for comparison, `paths.memory = 1` | 49 to 54 | 1.7 |

A site that has used its allowance costs a loop one hop, since the next link is usually on another node. The allowance grows with the calls, so a large audit still gets paths for its later loops.
What remains is the checks and starts, which gain nothing where a round trip costs nothing.
In the model at 40 ms with thousands of loops, p99 is now 824 ms on seed 909 and 868 on seed 1010, where the table above has 809 and 863.

## Why an older folder is slower

[The guards](one-machine-runs.md#guards) grew slower with each turn on one folder. We suspected paths, a store or hash index files that writes had aged, delegation, and the check of tables after a start.

### The experiment

This is a9fca4c on seed 6151, with 400 peers, 20 million facts and 12 nodes with `-Xmx3g`. Two systems ran side by side on an otherwise idle machine, each with 12 cores and 4 for its driver. A turn was:

```sh
tools/bench up DIR
tools/bench guards --in DIR --warm-up 70 --warm-up-rate 120 --passes 3 --stream TURN
tools/bench run --in DIR --warm-up 6 --warm-up-rate 350 --rate 350 --seconds 10 --stream 1TURN
tools/bench down DIR
```

The **aged** folder is one that has had two turns. The last eight runs below are third turns, each on a fresh copy of a folder. **Paths off** means `paths.memory = 1`, `paths.walks = 0` and no `data/paths`.
Waits are the third pass's medians of five. Visits are counted from the start to the end of the guards. The CPU is that of the `links-` threads of all nodes during the guards; workers take most of their turns on those. The size of `data/paths` is that of all nodes after the turn.
No answer was wrong. [The raw lines](results/one-machine/aged-a9fca4c.txt) have every guard.

| folder | where-used, ms | its MB | tainted, ms | visits, millions | CPU, s | `data/paths`, MiB | main job, µs a row |
|---|---|---|---|---|---|---|---|
| first turn | 228 | 12.7 | 211 | 1.2 | 54 | 107 | 8.2 |
| second turn | 264 | 12.7 | 227 | 1.2 | 49 | 111 | 7.8 |
| first and second turns, paths off | 242, 277 | 12.7, 12.7 | 206, 239 | 0.5, 0.5 | 45, 42 | 0 | 8.1, 7.6 |
| **aged,** twice | **444, 502** | 15.1, 15.6 | 248, 235 | 8.3, 8.2 | 140, 158 | 243, 237 | 8.0, 8.0 |
| aged, paths off, twice | 247, 268 | 12.7, 12.7 | 192, 225 | 0.5, 0.5 | 37, 42 | 0 | 8.0, 8.0 |
| aged, `paths.walks = 0` | 336 | 13.2 | 186 | 0.4 | 47 | 111 | 8.1 |
| aged, `hashed/` deleted | **493** | 15.2 | 256 | 8.9 | 161 | 222 | 9.2 |
| aged, `query.delegate = false` | **477** | 14.6 | 270 | 8.4 | 150 | 246 | 9.2 |
| **newly loaded, with the aged `data/paths`** | **455** | 15.0 | 233 | 8.4 | 161 | 226 | 8.1 |

The two runs at 9.2 µs shared the machine with each other, and 182 and 44 of their 3,516 audits were not complete. We did not keep the reasons. All other runs completed every audit.

### What it shows

**The slowdown travels with `data/paths`, and most of it is the work of sweeps.** That file alone makes a new store slow, and the aged store is as quick as in its second turn without it. So the aged store, its hash index files,
delegation and the check of tables are not the cause. With the file but no sweeps, the visits and the CPU are back to normal, and where-used loses about two thirds of its extra wait.

The rest is from reading the code. We did not count walks by goal, so **it fits the figures but is not proven:**

- `Sweeps` works through one queue in order, and the file records which sweeps are finished. In the first two turns the warm-up's audits fill that queue, at about 8 visits for each walk. Once those sweeps are done, the next goal gets its turn.
- That goal seems to be where-used's, since its bytes grew by a fifth and those of `tainted` did not. One visit is enough to have a peer sweep a goal.
- Those walks make about 90 visits each. `paths.walks` limits how many begin, and the outboxes limit frames, but nothing limits a node's visits a second. A walk that goes 12 hops becomes a mapping, which makes links of all that it reaches, and may make 2,048 visits at each node.
- So queries pay twice. All of them share the cores with the learning, which a worker takes to be free whenever it has no query of its own. And where-used then meets links, whose paths, checks and starts gain it nothing here.

### What it does not show

- **Why a row of the main job costs more than at 6ff88a7.** That cost was 7.6 to 8.2 µs at every age, with paths or without. But these trials were short, below saturation, and on JVMs that were still compiling, so their 8 µs can't be compared with the 5.0 and 3.9, and could hide a difference.
- Why `tainted` and `clean` are slower than at 49bacc8. They took 192 to 245 ms even with paths off, against 151 to 187 there, though that system had a machine to itself. Their slowdown with age was also smaller here than before, and is close to the noise.
- Whether it ends. The sweep should finish, but its links would stay, and sweeps are repeated daily. No run was long enough to tell.

### What to try

Nothing is mended yet. A sweep should be charged for the visits that its walks cause, and not for the walks that it begins. A goal whose walks turn out wide should be swept no further, and its mappings should stop, since paths help only a narrow chain.
Both must be judged on the model with thousands of loops as well, where less learning has cost p99 before. Until then `paths.walks = 0` avoids most of the cost, but leaves each loop slow for the first queries that meet it.
