# Sharing an origin's work with its other copy

This mechanism has been removed, because it let the replica's host falsify audits: see [B25](bugs/B25-replica-host-falsifies-audit.md). What follows is its history.

**The problem.** An origin is one end of nearly every frame of its audits: it receives each report, and relays each small batch. On 100 one-core machines at 100 audits a second,
the busiest origin was full while the median machine was 41% busy. Clients ask a peer's primary, so its replica did none of that work.

## Where to pass a query on

| option | |
|---|---|
| Redirect the client | Not built. It needs the client's doing, and its token would go to the replica's host. |
| Proxy the HTTP request | Not built. If the partner died in mid-answer, the first copy would know neither the rows that it had sent nor their versions. |
| The partner keeps only the ledger and the relay | Not built. Rows are made by the origin's own site, which sees batches in the ledger's order, so the two can't be parted cheaply. |
| **Pass the query's text, in place of the first attempt** | The coordinator already survives a failed attempt with the same versions and no row twice. So a partner's failure needs no new recovery. |

- **One kind of ending.** The partner says *complete*, or returns the query. It never sends an incomplete verdict, so the first copy names only what it has seen for itself, and a peer that only
  the partner can't reach is not missing. The price is that a query that is denied or too large is run twice.
- **No sequence numbers.** Every frame has all the versions so far, and the last has the number of rows. The answer is complete when so many distinct rows have come. Frames may be lost, repeated or reordered.
- **A frame every 100 ms,** even with no rows. It carries the waits that admission needs. After 200 ms of silence the partner is probed, and the query is taken back when it is suspected, or after a second.
- **The first copy fixes its own peer's version.** A replica shows a write a moment before the primary does, so without this a primary's verdicts could go back a version.
- **Admission stays at the first copy,** with the token's window, the form and the memory for the answer. Sites charge the same member and token as before.
- **Some queries stay at home:** an owner's, a proof, a text of over 2 KiB, one whose `as_of` names the origin, and one with under 5 s left.

It costs trust. The replica's host could not touch an audit that was asked at the primary, and now it can. [SECURITY.md](../SECURITY.md#what-a-replicas-host-can-do) says so, and `query.delegate` turns it off.

## When

We had meant to use the load notes that all frames carry. They do not fit. A note is 0 until a queue of sites has stood for 300 ms, which is too late for a p99, and an origin's load is mostly reports, which are not in that queue.
Besides, a query keeps to nodes of its origin's parity, so partners send each other no frames. So each worker measures the share of the last 200 ms in which it was [busy](balancing-copies.md#how-busy-a-node-is), and every frame carries that too.

A copy passes a query on when it is at least 40% busy, and the partner was last 25 points less so, or has not been heard from for 400 ms. The partner checks again, and returns the query if it is not 25 points less busy, or is over 70%.

That last limit came from two failures of `LoadTest`. These runs have 40 nodes on the lossy network, and each cell gives seeds 111 and 112.

| | no sharing | whenever the partner is less busy | **and at most 70% busy** |
|---|---|---|---|
| beside one member's flood under many names: others admitted, of about 990 | 911, 968 | 563, 490 | 862, 910 |
| of those, missed | 0, 0 | 28, 35 | 0, 0 |
| just after an overload: admitted, of 500 | 500, 500 | 443, 500 | 500, 500 |
| a one-core origin that is asked too much: admitted, of 500 | 274, 303 | not run | 351, 393 |
| of those, missed | 12, 13 | not run | 0, 2 |

A flooding member was held back by its own origin, and reached only half the nodes. Sharing gives it a second origin and the other half, so even with the limit it displaces 5% more of the others.

## A window at the partner

Once origins judged by their own pace, that flood made other members' audits miss again. The partner took a great many of the largest audits before their cost showed in its load, and then both copies were full.
So for a while it coordinated at most three queries, and one more for each that has ended in about the last second. These are the others' misses, and "late" means that one of the flood's own verdicts came over a second after its deadline.

| seed | 111 | 112 | 113 | 114 | 115 | 116 | 117 | 118 |
|---|---|---|---|---|---|---|---|---|
| no window | 1 | 0 | 0 | 1 | 67 | 0 | late | 21 |
| the window | 11 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| no window, on an engine of an hour before | 30 | 0 | late | 21 | 80 | 12 | 26 | 8 |
| no sharing at all, on that engine | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

So the window helps, and does not cure. Any change to the engine moves the misses to other seeds, and in each variant with a window, one to five of these eight broke the bound.
Closing the window for 10 s when it holds only slow queries changed nothing.

**The window is gone again** ("Remove the partner's window, which a flood no longer needs"). Once forwarded rows waited for their query's turn, and admission had [changed in other ways](admission.md#holding-on-more-than-two-seeds), all eight seeds held without it.
We did not find out which of those changes mattered. We also tried passing nothing on while the origin is overloaded or hears of a backlog. The flood held as well, but an overloaded small origin answered about a fifth fewer audits, and missed no less.

## On real processes

`tools/bench small-origin` sends one origin 20 audits a second, and one of 267,000 rows every 5 s. The origin and its partner had a core each, and 62 other nodes shared one JVM on three cores, with 128 peers and 20 million facts.
The machine was shared. Runs last 30 s, and the cells give streams 1, 2 and 3. No audit was refused or wrong in them. [The raw lines](results/one-machine/small-origin.jsonl) include the warm-ups, and runs on 12 nodes.

| | `query.delegate = false` | sharing |
|---|---|---|
| whole cores (336c7d3): the others' p99, ms | 359, 306 | **1,419**, 317 |
| the same at 40 a second, stream 3 | 198 | 214 |
| three spinning processes on each of the two cores (f9dc2ca): the others' p99 | **1,447**, 780, 682 | **1,898**, 595, 583 |
| their p90 | 721, 483, 375 | 1,196, 244, 168 |
| the large audits' median | 1,101, 1,156, 835 | 1,448, 740, 593 |
| CPU of the origin and of its partner, s | 7.8 and 0.4, 6.8 and 0.4, 6.3 and 0.4 | 8.5 and 2.7, 5.9 and 1.8, 5.1 and 1.3 |

A whole core here is under a third busy, so it meets the goal of 1 s alone, and sharing gains nothing. On the slowed cores, sharing halves p90 in two streams of three, and takes a fifth off p99.
**Stream 1 misses the goal, and is worse with sharing.** One of its ordinary audits takes 7 to 8 s there. The sharing runs also came first, and stream 1 first of those, when the other nodes were less warm: in the first row's bold run
they used twice the CPU that they did later. We did not run the other order, so we can't say that this explains it.

Sharing moves less than we had hoped: the partner was offered under a fifth of the audits on the slowed cores. At that commit a worker counted only its own turns as load, and the first copy still removes repeats from every row and writes it out.

## What went wrong

- An engine dropped any batch that came straight to it for a query that it coordinates. Now each copy may be a site for the other's attempt at the same query, so the test is by attempt.
- `tools/simulate --delegation` failed seeds 286, 533, 667, 1029 and 1111. A request that came twice was run twice, and the second run outlived the verdict. The partner now remembers the queries that have ended.
- A later review found that a parameter which the query did not use could have a name too long for the partner to decode. The partner then seemed silent and was shunned for 10 s, so any auditor could turn sharing off. Such a query now stays at home.

That review found no way to a wrong or partial answer. It found one race that a query at home has too. If the rules change just as a query arrives, its text may be checked by one version's rules and run by the next or the last.
