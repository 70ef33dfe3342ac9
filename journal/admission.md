# Admission: the full node says so, and a draw decides who is refused

The draw is still in use. [Booking](booking.md) has replaced the pace, the windows and the trial.

## The problem

The promise is that overload refuses new queries and never makes admitted ones late. A query is *admitted* if it is not refused in its first second, and a later 429 is a *miss*.
The bottleneck is usually somebody else's hub, several hops away, and the load comes through hundreds of origins that each look idle. Yet 2,000 audits at once must be let in.
So a burst and a lasting overload, which look alike at first, need opposite answers.

The [third control](#the-third-control) gave each origin a congestion window. An origin that asks once in two seconds learns too slowly, so with 400 origins the control oscillated.
Our test hid that: it ran only the seed that we had tuned on, and left out late refusals of queries that had never started. Counting those, six new seeds at 10× missed 26,510 of 60,323.

## The control now

1. **Workers serve the oldest query first** (`RunQueue`), by their own clock, so a claim of age gains nothing. An admitted query then waits in a queue once, and not at every visit.
   Sites that have worked for 20 ms have a lane of their own. An asker with 400 ms of recent work is [heavy](fairness.md), and heavy askers share a fifth of a busy worker. At the origin, their reports wait in that lane too.
2. **A worker measures its `Backlog`:** the sites that await a first turn, times the recent pace of first turns. The pace is by the clock, so it includes TLS and the kernel.
   A new queue is not reported for 0.3 s, and up to 0.6 s of it is overlooked at first, which lets a burst in.
3. **Every frame carries a `LoadNote`:** the sender's backlog, and that of the fullest node that the sender often needs and has just heard from. It also carries a clock, and a lasting extra delay on a link (`LinkDelay`) counts as its sender's backlog.
4. **The origin keeps a `Forecast`** for the nodes that a third of its queries need. A node's backlog is believed from that node, and for 10 s afterwards from three others that heard it there.
5. **A query's id fixes the backlog that it tolerates:** a twenty-fifth of its deadline, plus an exponential draw with a mean of 200 ms. All nodes agree on it, so ten full nodes refuse no more than one does.
   The query is refused if the forecast is longer, or if it meets a longer backlog in its first 0.85 s.
6. **Each token has a `Window`.** A cheap query adds a place, and a costly one takes two away.
7. **At 0.7 to 0.85 s, the origin judges by its own `Pace`.** If its queue is long for the rate at which it moves, and either goes on filling or is a burst that can't fit, the origin is overloaded.
   A query then stays only if it has started, and those ahead of it will leave within a sixth of its time. Each token's waiting queries are judged in the same way. [See below](#the-origins-own-pace).
   Under any sign of load, it must also be [backed by that pace](#failing-closed).
8. **A response is held back** while load threatens the query, so that a late one gets 429 and not `deadline`.

DAGOR, WeChat's overload control, is its nearest relative.

## Bounding what is admitted

A review found that admission failed open ([B107 to B122](bugs)). These rules were added to those above. The constants were tuned on seeds 111, 112, 117 and 214.

- **Decisions have a thread of their own,** and an event loop that has fallen behind refuses queries unread (`Crowd`).
- **A window stops growing once its queries queue,** so the excess waits at the origin, where it holds little memory and can be refused.
- **A worker admits few long queries** (`LongSites`): one for each 2.5 s of the newcomer's deadline. Another member's count for at most one more than the newcomer's own token has.
- **What is admitted keeps a share.** A large or heavy site that has used a fifth of its time, and has worked for under 200 ms, is *starved*. Such sites have as much time as the small ones.
  One that has worked for longer is *overdue* at 60% of its time, or 30% if its asker is heavy. Those have twice as much. In both lanes the members take turns.
- **A query with under 3.4 s** is refused at the end of its trial if load has held it up.
- **A response begins with its first row,** so until then it can still become a 429.

These were switches in a working copy.

| tried | result |
|---|---|
| Starved and overdue sites in one lane | Of a hundred huge audits, at most two finished, where about ten had. |
| A fifth of the worker for starved sites, least served asker first | At the start of an overload, 11 to 15 small audits missed on seed 111, since the busiest member never had a turn there. |
| Counting every large site that waits as long | Up to 8 audits in 500 were refused at half load. Most of those ahead were modest ones, stuck behind one or two huge ones. |
| Refusing whatever waits for a congested window | A light load beside its own token's large audits was refused. |
| Keeping whatever waits for a congested window | Audits waited 7 s to start at a small origin, and 10 of 259 missed. |

### A few large queries at a light load

On seed 111, a few very large audits reach the hub together at half load. Each lane that has a site takes its share, so the small lane got a third to a fifth of the worker, and 20 sites in it read as a backlog of 400 ms or more.
New audits were refused for that, though the large sites had seconds to spare. Now, while a backlog lasts, at most 8 sites are large and at most 40 are queued, the large lane has a quarter of its usual share.
The cost is that a large query is slower at such times. The two limits were chosen on the seeds below.

The simulation is chaotic, so one run proves little. Each row has six runs of the pause on seed 111, in which all work costs 0% to 1% more. The rows that lost were switches in a working copy.

| the large lane stands aside | refused of 500, in each run | otherwise |
|---|---|---|
| never | 2, 8, 3, 0, 13, 0 | |
| while any site is overdue | 0, 7, 0, 4, 14, 0 | It passes the test as it is written, but only by chance. |
| while any backlog lasts | none | Three other runs of `LoadTest` failed. In one, no audit of a surge finished. |
| the same, if it has at most 8 sites | none | No audit of that surge finished. |
| **the same, if at most 40 are queued** | none | |

## Failing closed

`Pace` used to cut a queue only once it had *found* an overload, and it allowed a burst two and a half times what it had seen leave. Now the default is the other way round.
At 0.75 s a query that meets any sign of load is refused, unless the queries that its origin has already *kept* will leave within 70% of its remaining time, at the pace that has been seen.

- **A sign of load** is a backlog in the `Forecast`, reported waits for workers, or the origin's own workers being three quarters busy. The last is new: on new JVMs no report came for two seconds, and that silence had admitted everything. Distance and loss give none of the three.
- **Seven may be ahead by chance,** and a node is credited with its first four departures. Without the seven, an origin with a few queries would refuse them whenever the hub paused.
- **At a worker,** a heavy asker's site that is stuck at the end of its trial needs a place among the `LongSites`, even if it has had no work. Such sites had escaped the bound. A member also gains no places by using more tokens.

These seeds, 601 to 604, were first run after the last change to a constant. Each is a burst of 2,000 audits with deadlines of 10 s.

| nodes; the burst needs | missed, before | missed, now | served, before | served, now |
|---|---|---|---|---|
| 12; 40 s | 374 to 815 | none | 348 to 408 | 247 to 369 |
| 12; 20 s | 361 to 1,187 | none | 799 to 1,058 | 593 to 851 |
| 12, at 40 ms with loss; 20 s | 337 to 895 | none | 692 to 1,006 | 396 to 723 |
| 12; 10 s | 111 on one seed | none | 1,889 to 2,000 | 1,348 to 1,666 |
| 12; 6.7 s | none | none | all | 1,746 to 1,874 |
| 12; 4 s | none | none | all | 1,952 to 2,000 |
| 40; 20 s | 1,050 to 1,437 | 81 to 333 | 545 to 737 | 694 to 988 |

On the same seeds, 28 runs at half load refused just what they had before, which is two audits in one run. They were at 40 ms with loss: steady, from cold, after a restart, around a pause, after a change in the network, beside large audits, and beside a flood.
On 400 nodes, seed 115, a burst that needs 40 s still misses 1,200, and one that needs 6.6 s now has 87 refused.

| tried | result |
|---|---|
| All of the remaining time, in place of 70% | A burst that needs 20 s missed 45 on seed 116, and those that just fit were still not served whole. |
| Taking reported work as the sign of load on a new node | No report comes in time. 117 missed in the case of new JVMs. |
| Counting every large site ahead once a worker has had a backlog | A hub that is full of heavy askers reports no backlog, so nothing changed there. |
| Judging a heavy asker's site against large sites of any age | One more audit was refused beside large ones on seeds 112 and 507, and two after a restart on seed 111. |

**So P49 is held only under these conditions.** The nodes are warm and keep their speed. They can read and refuse requests as fast as those come. Seven queries at each origin are together a small part of what fits in a deadline. The queries that end in a burst's first second are not much cheaper than the rest.
No query needs more than about a sixth of its time at one worker, and its deadline is several seconds. [B109](bugs/B109-admitted-queries-miss.md) has what misses otherwise.

## What no design can promise

These are arguments, and not measurements. All rest on one fact: what a query will cost is not known until it has run.

- **Rows in 30 ms (P56), and no miss (P49).** A response that has begun can't become a 429. A hundred queries that each find a row at once, and then need half of a hub's ten seconds, look like a hundred small ones at 30 ms.
  Either the rows of most of them wait, or they are all admitted. That does not rule out early rows for a few queries at a time. The brief promises P49 and says nothing of streaming, so rows wait ([B116](bugs/B116-waiting-line-and-rows-come-late.md)).
- **Naming a dead peer (P32, P52), and no miss.** In its first second, a query whose peer will never come back looks like one whose peer will come back just too late for all who wait.
  The first must be admitted, and the second refused ([B85](bugs/B85-returned-peer-is-called-unreachable.md)).
- **No miss at all.** Many queries may be cheap for a second and costly afterwards. If they all come at once, only refusing a light load avoids that. Holding every answer until its verdict would turn each such `deadline` into a late 429,
  which keeps P50 but is still a miss, and it would end P46 and P56 for every query ([B110](bugs/B110-load-is-blamed-on-a-query.md)).

So P49 can hold only where queries show their cost in their first second, and the nodes that they need keep their speed. This does not excuse the [known limits](#known-limits), of which a better design might mend several.

## The origin's own pace

Nine strict tests failed, and on 100 machines a step to 10× gave 0.13% to 0.15% of the admitted a late 429. Most had one cause: **a query was admitted whenever nothing had spoken against it.**
Only a node's queue of first turns could speak, and only about queries asked after a burst. So nothing saw a queue at the origin, in a link, or spread over many nodes, and nothing bounded the first half second.
On seed 111 that half second let in 680 audits, which is 7 s of work, and most of the misses were small audits with a loop of sixty hops.

An origin can count two things without believing anyone: how many of its queries are open, and how many have just ended. By Little's law their ratio is the wait, wherever the queue is.
It also sees every arrival, even those that it refuses, so by 0.7 s it knows whether a burst has stopped. `Pace` uses those three counts. It replaced four rules that went by time alone: a window's burst period, shutting a token out,
the short wait for a place, and withdrawing running queries by the forecast. It judges only while there is some sign of load, so that distance or a dead peer never becomes a 429.

The cells are misses, on the seeds that we tuned on, and then goodput where it matters.

| | before | with `Pace` |
|---|---|---|
| 40 nodes with loss at 10×, seeds 111 and 126 | 56, 94 a second; 15, 87 | 1, 107; 0, 104 |
| a link as the bottleneck at 10×, seeds 117 and 118 | 4, 90; 792, 83 | 0, 93; 0, 92 |
| a one-core origin overloaded by itself, seeds 111 and 112 | 12; 13 | 0; 0 |
| 2,000 at once on 12 nodes that need 40 s; that need 20 s | 1,717; not run | 216; 546 |
| the same on 400 nodes that need 40 s | 1,494 | 1,237 |
| 100 of the largest audits at once | 88 | 88 |
| a flood under new names: refused at other origins, seeds 111 and 112 | 75; 24 | 15; 2 |

The link's misses had a cause of their own. A node can't see the queue in its own link. Witnesses told it, but its own word that it had no backlog overruled them, so it alone went on admitting. It now believes them.

These were switches in a working copy, and have no commits.

| tried | result |
|---|---|
| Serving by the age that a query claims, and not by its arrival at the node | We guessed that this was the common cause, since a chain joins the back of each new node's queue. The step missed 30 in place of 31, and the small origin 17 in place of 12. It also lets a liar overtake. |
| A node's open sites times its work for each closed one, as a second backlog | With slow nodes, 24, 42 and 14 missed in place of 56, 57 and 45. It did nothing for bursts, since most of a burst has not reached a node in time, and a member could inflate it with idle sites. |
| Keeping the withdrawal by forecast beside `Pace` | No fewer misses in a step, and goodput of 92 and 95 in place of 99 and 100. |
| Finding an overload from the bare count of departures | One audit in 500 was refused around a pause, and up to 14 in 100 beside a flood. The count is now given one standard deviation. |
| The same margin when refusing, too | The step missed again, and a bystander was still refused. |
| Calling a burst hopeless at three times its deadline, with no margin | The 40 s burst missed none, but 97 to 247 were refused of a burst that fits in 7 s. Its largest origin has 5% of its audits done at 0.85 s, where the mean is 11%. |
| Measuring a burst's progress in reports | Less noise, but the same bias: a burst that took 7 s read as up to 15 s, and one that needed 20 s as 3 to 40 s. |
| Ending an overload 1 s after its last refusal, in place of 3 s | The small origin missed on four seeds of eight, against none. |
| A tighter share of the time, 0.15 | Shorter waits, and about 3% less goodput. We [later](#holding-on-more-than-two-seeds) took 0.17. |
| Adding a query's earlier waits to a node's backlog, and overlooking at most 100 ms of sites | With slow nodes, 217 missed in place of 354 over six runs, with much noise. A half more were withdrawn at 10× on nodes of the usual speed, so we left it out. |
| Judging with no sign of load until 16 queries have ended, and ticking on arrival when the worker is in a long turn | On new JVMs, 57 to 339 missed in three runs, and 283 and 383 without. We could not tell it from noise. |
| Two or three standard deviations before finding an overload | It did not end the refusals at 0.8× that are described next, and the step's largest audits came closer to their deadline. |
| A link's delay must last for four samples, not three | It saved the one audit in 24,000 that loss got refused at half load on 12 nodes. With a link as the bottleneck, goodput fell to 87 and 76 on two seeds of three. |

**Judging a query twice wasted a full link.** After delegation and shared rounds came in, a tenfold overload of the links had a goodput of 79 to 88 on six seeds of seven, and two queries were withdrawn for every five served, most of them after 0.7 s of work.
The count of departures is noisy, so a query that had room when it came often had none a moment later. Also, the overload lapsed while the forecast did the refusing, and was then found anew.

| seeds 1 to 7 | goodput, of 100 | withdrawn |
|---|---|---|
| as it was | 79 to 100 | 1,032 on seed 1 |
| `LinkDelay` with 5 or 20 visits, two samples, or a slower fall | 73 to 103 | not counted |
| a forecast's refusal prolongs an overload | 83 to 103 | 995 to 1,285 |
| a query that was found room in an overload is not judged again | 80 to 109 | 332 to 609 |
| **both** | 88 to 107 | 200 to 274 |

With both, an overloaded one-core origin missed a few audits. So a query is still judged again if it had to wait for its window, or if the running queries wait much for workers. Seeds 117, 118, 1 and 2 then gave 104, 105, 93 and 95.

**What it costs.** At 0.8× on 12 nodes with loss, three seeds of four now have 0.5% to 1.4% refused, where none was before. The slowest audits there take over 4 s.

**Why a burst that can't fit still missed,** before admission [failed closed](#failing-closed). One that fills 70% of its deadline must be served whole, and the decision falls when a tenth of it is done. An origin with five audits, none of them ended, looks the same in a burst of 7 s and in one of 40 s.
Only the sum over all origins tells them apart. Each frame could carry its sender's count of open queries, for the hub to multiply by its cost for each. We did not build that: it is a second protocol of gossip, on a number that any member can inflate.

### New JVMs

The simulation now has nodes that are five to ten times slower for half a minute. At half of their later capacity, 1.6% to 2.1% of the admitted miss on 100 nodes, and 4% to 11% on 40. `Pace` changes little there,
since each origin has only a few queries open. Every node has a short queue, which a `Backlog` overlooks as chance, and a chain waits in each.

Real processes are worse. Six new JVMs shared three cores, with 100 peers and 2 million facts, and the driver had a fourth. Deadlines were 10 s, and each cell is one run.

| admitted; missed; goodput | before | with `Pace` |
|---|---|---|
| 200 a second from the start, for 25 s | 1,424; 1,322; 3 | 894; 383; 19 |
| the next 25 s | 1,099; 13; 39 | 2,349; 0; 91 |
| 2,000 at once, which the driver sent up to 0.44 s late | 1,375; 132; 182 | 1,889; 349; 255 |

Shorter runs from the start missed 313 before, and 283 with `Pace`, so the first row may be partly chance. Where we listed the misses, nearly all had been asked in the first 1.25 s. In that time even refusals took over a second,
so we infer that those requests lay unread while the node loaded its code. Admission can't mend that. In the burst, every miss was a refusal after one second, and none of the others took over 7 s.

## Holding on more than two seeds

Most cases of `LoadTest` run two seeds. On seeds 111 to 118, three cases failed on one to five seeds each, and any change to the engine moved the failures to other seeds. We looked at the audits that missed.

| what missed | cause | change |
|---|---|---|
| At a small origin, refusals came at 1.07 to 1.15 s. After a restart, one complete verdict came at 10.05 s. | The request had lain unread during a long turn, for 0.1 to 0.4 s, so the node's clock for it began late. | A request that is read while a tick is overdue counts as having come at the last tick, or 500 ms ago if that is later. |
| One of a flood's own verdicts came at 11.05 to 11.3 s. | It had lain unread for 1.5 to 1.8 s, and the late tick had run just before it was read. | Such a query keeps the earliest deadline that its client may have, and if load holds it up, it is refused by then. |
| At a small origin, audits were refused at their deadline. | Some waited 8 s in queues, four times the mean that `Pace` allows. | `Pace` allows 17% of the time, in place of 20%. |

That share is a trade between two bounds, and no value that we tried held both on every seed.

| share | seeds on which the small origin missed | goodput at 3× on 12 nodes with loss, seed 117, where over 180 is needed |
|---|---|---|
| 20% | 3 of 30 | 187 |
| **17%** | 1 of 18 | 187 |
| 15% | 0 of 18 | 179 |

**A wrong guess:** that the flood's late verdicts came from timers that waited behind a long run of frames. Running them sooner ("Keep deadlines during a long run of frames…") cured nothing, and two more cases then failed.
A [window at the partner](sharing-an-origin.md#a-window-at-the-partner) came and went too.

**`LoadTest` on more seeds,** without its long cases and known misses. On 111 to 118, which we tuned on, all hold but one: beside a liar, seed 112 has 16 of 1,500 refused where 15 are allowed, all at one origin. We did not trace it.
Seeds 211 to 218 all held at 15%. On the final code, the small origin fails on seed 214, where 6 of 385 admitted audits miss and one of those is late.

**`LoadMatrixTest` on new seeds.** A seed has 51 runs: 12, 40 and 400 nodes, on each network. Seeds 311 to 320 ran once on the final code, and 506 of 510 runs met their bounds.
In the 180 overloads, 10 of 1,126,204 admitted audits missed, none was late, and goodput was at least 91% of the peak.
Seeds 301 to 310 ran before the last two changes, with a share of 15%, and 507 of 510 met their bounds. [Both sets](results/load-matrix.jsonl) are kept, and this is every miss.

| seed | nodes and network | row | what missed |
|---|---|---|---|
| 313 | 12, 40 ms with loss | half load | 1 of 1,500 refused |
| 318 | 12, 40 ms with loss | half load | 14 of 1,500 refused |
| 314 | 12, 40 ms with loss | restart | 2 refused later than 15 s after it |
| 314 | 40, 2 ms | 2,000 at once | 59 refused |
| 302, earlier code | 12, 40 ms with loss | 10× | goodput 89% of the peak, where the goal is 90% |
| 304, earlier code | 12, 40 ms with loss | network change | 1 of 1,500 refused |
| 305, earlier code | 12, 40 ms with loss | network change | 3 of 1,500 refused |

**What these tests can't see.** `LoadedAudit` fails a reply that comes over a second after its deadline. For a refusal, that error is thrown inside a future and lost.
When we printed them, before these changes, a flood's own refusals came up to 17 s after the asking. We have not measured that again. A simulated node also takes all its events in one piece, which a real worker does not.

## Earlier seeds

The sections from here to the known limits are from before `Pace`. These two tables, and the figures on real processes, are also from before the [later changes](#refusals-at-half-load).
These are from the [load simulation](../server/src/test/java/org/peerlog/simulation/package-info.java), with deadlines of 10 s and overloads that begin in one step and last 30 s. For an overload, a cell gives the misses, and then goodput as a share
of the peak. The peak is the nominal capacity, or the goodput at 1.5× if that is more. Bold cells break the bound of 0.1% missed or 90% of the peak. Other cells count the audits that were refused or late.

Seeds 111 to 120 were first run after the last change to a constant. **The row does not hold on every seed:** with 40 nodes, three break it at 10× with loss, one at 10× without, and one is on the edge at 3×.
One burst of twenty lost one audit. With 400 nodes, the peak here is the nominal capacity, which flatters goodput, and 3× and half load were run on these seeds only as far as `LoadTest` does.

| seed | 111 | 112 | 113 | 114 | 115 | 116 | 117 | 118 | 119 | 120 |
|---|---|---|---|---|---|---|---|---|---|---|
| 12 nodes, 40 ms with loss, 10× | 0; 100% | 0; 98% | 0; 105% | 0; 102% | 0; 96% | 0; 100% | 0; 99% | 0; 105% | 0; 93% | 0; 103% |
| 12 nodes, 40 ms with loss, 3× | 0; 98% | 0; 96% | 0; 101% | 0; 105% | 0; 93% | 0; 99% | 0; 96% | 0; 100% | 0; 95% | 0; 107% |
| 12 nodes, 2 ms, 10× | 0; 92% | 0; 95% | 0; 102% | 0; 102% | 0; 98% | 0; 99% | 0; 102% | 0; 102% | 0; 98% | 0; 99% |
| 12 nodes, 2 ms, 3× | 0; 95% | 0; 95% | 0; 99% | 0; 96% | 0; 98% | 0; 101% | 0; 100% | 0; 100% | 0; 98% | 0; 102% |
| 40 nodes, 40 ms with loss, 10× | **27; 94%** | **0; 88%** | 0; 112% | **4; 87%** | 0; 98% | 0; 99% | 0; 96% | 0; 108% | 0; 100% | 0; 95% |
| 40 nodes, 40 ms with loss, 3× | 0; 97% | 0; 97% | 2; 114% | 1; 98% | **0; 90%** | 0; 104% | 0; 100% | 1; 103% | 0; 98% | 0; 93% |
| 40 nodes, 2 ms, 10× | 1; 104% | 0; 99% | 0; 109% | **4; 89%** | 0; 105% | 0; 97% | 0; 103% | 0; 113% | 0; 100% | 0; 95% |
| 40 nodes, 2 ms, 3× | 1; 101% | 0; 99% | 0; 112% | 1; 101% | 0; 101% | 0; 97% | 0; 106% | 1; 114% | 0; 109% | 0; 95% |
| 400 nodes, 40 ms with loss, 10× | 0; 109% | 0; 112% | 0; 195% | 0; 132% | 0; 113% | 0; 100% | 0; 131% | 0; 127% | 0; 114% | 0; 112% |
| 400 nodes, 2 ms, 10× | 0; 112% | 0; 111% | 0; 210% | 0; 150% | 0; 123% | 0; 114% | 0; 138% | 0; 139% | 0; 116% | 1; 113% |
| 12 nodes, 2 ms, 2,000 in 0.2 s | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 40 nodes, 40 ms with loss, from cold | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 40 nodes, 40 ms with loss, 15 s after a restart | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 40 nodes, 40 ms with loss, just after the network changed | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 40 nodes, 40 ms with loss, half load | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 400 nodes, 2 ms, 2,000 in 0.2 s | 0 | 0 | 0 | 1 | 0 | 0 | 0 | 0 | 0 | 0 |

Seeds 101 to 110 were the first ten. They ran a control that overlooked 2 s of a new queue, which had helped bursts on real processes. They showed that it lets in too much of a sudden overload, so we went back to 0.6 s.

| seed | 101 | 102 | 103 | 104 | 105 | 106 | 107 | 108 | 109 | 110 |
|---|---|---|---|---|---|---|---|---|---|---|
| 400 nodes, 40 ms with loss, 10× | 0; 115% | **8; 99%** | 0; 111% | 0; 100% | 0; 102% | 0; 104% | 0; 104% | 2; 97% | 0; 126% | 0; 93% |
| 400 nodes, 40 ms with loss, 3× | 0; 113% | 0; 94% | 0; 114% | 0; 97% | 0; 104% | 0; 101% | 0; 103% | 0; 106% | 0; 128% | 0; 97% |
| 400 nodes, 2 ms, 10× | 0; 110% | 1; 101% | 0; 103% | 0; 102% | 0; 104% | 0; 111% | 0; 95% | 1; 105% | 0; 128% | 0; 104% |
| 400 nodes, 2 ms, 3× | 0; 115% | 0; 105% | 0; 107% | 0; 102% | 0; 102% | 0; 101% | 0; 103% | 0; 106% | 0; 131% | 0; 95% |
| 12 nodes, 40 ms with loss, 10× | **10; 112%** | **46; 94%** | **40; 96%** | 5; 105% | 1; 106% | **183; 91%** | **61; 96%** | **60; 95%** | **10; 101%** | **20; 101%** |
| 12 nodes, 40 ms with loss, 3× | 0; 103% | **0; 88%** | 0; 99% | 0; 102% | 0; 104% | 0; 100% | 0; 95% | 0; 103% | 0; 103% | 0; 101% |
| 12 nodes, 2 ms, 10× | 0; 104% | 2; 98% | 0; 94% | 0; 102% | 0; 101% | 0; 101% | 0; 102% | 0; 100% | 0; 103% | 0; 92% |
| 12 nodes, 2 ms, 3× | 0; 109% | 0; 100% | 0; 99% | 0; 100% | 0; 103% | 0; 96% | 0; 98% | 0; 100% | 0; 101% | 0; 97% |
| 40 nodes, 40 ms with loss, 10× | 1; 98% | **87; 96%** | **0; 86%** | 0; 94% | 3; 94% | **5; 102%** | **45; 87%** | 0; 115% | 0; 102% | 1; 99% |
| 40 nodes, 40 ms with loss, 3× | 0; 106% | 1; 97% | 0; 95% | 0; 100% | 0; 97% | 0; 104% | 0; 96% | 0; 105% | 0; 107% | 0; 102% |
| 40 nodes, 2 ms, 10× | 0; 105% | **6; 100%** | **1; 86%** | 0; 106% | 1; 94% | 0; 103% | 1; 98% | 0; 98% | 0; 96% | 1; 91% |
| 40 nodes, 2 ms, 3× | 0; 105% | 1; 101% | 0; 93% | 0; 105% | 0; 101% | 0; 109% | 0; 100% | 1; 104% | 0; 107% | 0; 102% |
| 400 nodes, 40 ms with loss, from cold | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 400 nodes, 40 ms with loss, 15 s after a restart | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 400 nodes, 40 ms with loss, just after the network changed | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 400 nodes, 40 ms with loss, half load, one token at each origin | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 400 nodes, 2 ms, 2,000 in 0.2 s | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 12 nodes, 2 ms, 2,000 in 0.2 s | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 40 nodes, 40 ms with loss, from cold | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 40 nodes, 40 ms with loss, 15 s after a restart | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 40 nodes, 40 ms with loss, just after the network changed | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 40 nodes, 40 ms with loss, half load | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 12 nodes, 40 ms with loss, half load | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 400 nodes, 40 ms with loss, 100 audits beside a flood | 0 | 2 | 0 | 0 | 0 | 0 | 0 | 4 | 0 | 0 |
| 400 nodes, 2 ms, 1,500 audits beside a liar | 0 | 0 | 0 | 0 | 0 | 5 | 2 | 0 | 0 | 0 |

## On real processes

Six nodes shared six cores of a busy machine, with 100 peers and 3 million facts, and the driver had two more. These are single runs of `tools/bench` with `--deadline 10 --writes 100`.
The last four rows are from the control that overlooked 2 s. The JVMs were still getting faster, so goodput can't be compared between rows.

| | |
|---|---|
| 50 a second on new JVMs | 1 of 595 refused |
| then 600 a second for 35 s | 17 of 13,207 missed |
| warm, at 600, 1,200 and 4,000 a second | none of 29,866 missed; goodput 581, 687 and 634 |
| 2,000 at once, five times, overlooking 0.6 s of a new queue | 315, 0, 92, 1 and 0 refused, most of them late. The driver sent up to 0.6 s late |
| the same, four times, overlooking 2 s | all complete, in 3.2 to 4.3 s |
| 600 a second from the moment that the nodes started | **987 of 9,137 missed**, all by a late 429 |
| 200 audits beside another token's 32 costly queries, at one origin | none refused; p99 117 ms, and 13 ms alone |
| 900 costly queries at once, with deadlines of 3 s | the last reply came after 2.2 s |

[On 100 machines](results/scale/100-machines-2e2f53d.md#overload) it missed none at three times the peak, and 0.13% to 0.15% at ten times, where the goal is 0.1%.

## What failed on the way

A prototype showed that notes with no gossip miss 71%, that oldest-first alone halves goodput, and that the old windows with oldest-first miss 69%.
The rest were changes in a working copy, tried on seeds 1 to 9.

| tried | result |
|---|---|
| No view of the network | With a link as the bottleneck, about two thirds of the admitted missed. The second control's one-way delay came back for this, but it now counts only a delay that every frame meets, so loss is not taken for load. |
| Counting the worker's own long turns as link delay | Beside a flood, other tokens had 67 to 95 of 100 served, against 88 to 100 without. |
| Acting at once on any link delay after a lasting one | Goodput fell from 74–99 to 65–81 a second, of 100. |
| Applying a heavy asker's reports as they came | They are most of an origin's work, and no lane limited them. Others' p99 at a flooded origin was 3.3 to 5.5 s, and is 2.0 to 2.5 s when they wait. |
| Calling a node often needed after 4 queries of 12 | A liar that few queries need got up to 4% refused, since small origins met it by chance and then stopped asking. |
| Demanding as much evidence before believing witnesses | Small origins then ignored a real hub, and a sudden 10× missed 39 of 3,553. Witnesses are now believed unless the origin's own queries contradict them. |
| Withdrawing a running query at the same backlog that refuses a new one | At 3×, nearly as many were withdrawn as served, and goodput fell to 88 of 100. |
| Refusing at the origin a little sooner than the hub would | It lowered goodput by about 5%. Applied to the origin's own queue, it also refused a flood's victims. |
| Heavy at 300 ms of recent work | The busiest origin asks a tenth of all audits, which comes to 150 to 300 ms at a full hub, and its small audits missed. At 500 ms, a flood's victims were refused instead. |
| Demoting every heavy asker's query | Of a hundred huge audits none finished, since each gave way as soon as it had been served. The oldest now keep their place for 3 s of work. |
| Refusing a member's new tokens while it has many costly queries, or keeping a member with many names heavy | Neither helped much against a flood under new names. |

We first guessed that the origin's caution would save the hub's time and so raise goodput. The hubs were 99% busy either way.

## Refusals at half load

On seed 111, with 40 nodes at half load, 35 of 500 audits were refused after the busiest node paused, and 33 of 986 at other origins beside a flood. We guessed that the pause had spoilt the measured pace.
But 3 of 500 were refused with no fault at all. A trace of the hub showed that four very large audits arrive within five seconds on that seed. A large site that was 2 s old got four fifths of the worker,
so first turns slowed from one in 15 ms to one in 60, and 15 waiting sites read as a backlog of 600 ms. New audits were refused to hurry large ones that had seconds to spare.

Now a large site is favoured only once it has used three fifths of its time, whatever its deadline, and a `Backlog` overlooks eight waiting sites in place of five. These were tried on seeds 111 to 118:

| tried | refused around the pause; beside the flood | otherwise |
|---|---|---|
| As it was | 35; 33 | |
| Never favouring large sites | 1; 0 | 17 missed at 3× on seed 113 |
| Overlooking 16 sites | 30; 22 | |
| Tolerating twice the backlog | 40; 39 | |
| Favouring them after 4, 5 or 6 s | 5; 25, then 1; 10, then 1; 0 | |
| At three fifths, and tolerating half as much again | 0; 0 | up to a tenth less goodput where a link is the bottleneck |
| **At three fifths, and overlooking eight sites** | 0; 0 | |

Seeds 121 to 140 were first run after that, with 40 nodes at 40 ms with loss. The cells are as above, and the peak is always that of the new code.

| seed | 121 | 122 | 123 | 124 | 125 | 126 | 127 | 128 | 129 | 130 |
|---|---|---|---|---|---|---|---|---|---|---|
| the busiest node pauses | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| other origins, beside a flood | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 1.5× | 0; 100% | 0; 100% | 0; 100% | 1; 100% | 1; 100% | 0; 100% | 0; 100% | 0; 100% | 0; 100% | 0; 100% |
| 3× | 0; 109% | 0; 98% | 0; 110% | 0; 100% | 0; 95% | 0; 93% | 1; 105% | 0; 95% | 0; 104% | 0; 106% |
| 3×, before the change | 0; 113% | 1; 96% | 0; 110% | 0; 104% | 1; 94% | 1; 96% | 1; 112% | 0; 99% | 1; 102% | 0; 96% |
| 10× | 0; 112% | 0; 94% | 0; 111% | 0; 107% | 0; 96% | **26; 90%** | 0; 105% | 0; 101% | 1; 100% | 0; 103% |
| 10×, before the change | 0; 110% | 0; 102% | 0; 111% | 1; 106% | 0; 99% | **34; 84%** | 1; 107% | 1; 103% | 1; 104% | 0; 101% |

| seed | 131 | 132 | 133 | 134 | 135 | 136 | 137 | 138 | 139 | 140 |
|---|---|---|---|---|---|---|---|---|---|---|
| the busiest node pauses | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| other origins, beside a flood | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 1.5× | 0; 100% | 0; 100% | 0; 93% | 0; 100% | 0; 100% | 0; 100% | 0; 98% | 0; 100% | 0; 100% | 0; 100% |
| 3× | 0; 112% | 0; 114% | 1; 101% | 0; 109% | 0; 114% | 0; 100% | 3; 104% | 2; 103% | 0; 104% | 1; 118% |
| 10× | 0; 111% | 1; 109% | 0; 93% | 0; 107% | 0; 127% | 0; 103% | 0; 104% | 0; 97% | 0; 95% | 0; 117% |

So the change costs nothing that we can see in an overload, and does not mend the sudden one: seed 126 misses as before, and seed 111 misses 19. On 111 the hub has 190 sites waiting by the time that it can refuse any,
and needs 9 s for them. Seeds 112 and 114 now pass at 10×, but goodput on one seed moves by a tenth with any small change, so that may be chance. At 1.5×, seed 114 misses 8 of 3,149, and missed 4 before.
We did not run the old code at half load on the new seeds, and have not run the new code on real processes.

`RunQueue.countWork` then changed for another reason, so we ran seeds 121 to 140 again. Nothing was refused around the pause or beside the flood. At 10×, seed 126 missed 15, with 85% of the peak, and seed 127 missed one.
The other eighteen missed none, with 96% or more. Seed 111 missed 56 of 3,116.

## A node that is idle stays cold

On 100 real machines, 3 of the first 955 audits ended with `deadline`. All three were asked in the first 2 s of the first load, 15 minutes after the nodes had started. Compiling looks like a query's own work, and an origin
that has finished no query has no forecast, so nothing said that load had held them up. The rule for cold nodes covers that, but it lapsed a minute after the start. Now only time in which the node has sites counts.

This is the cause that we infer from the code, and the run has not been repeated with idle nodes. With nodes that had just started, none of 14,468 audits ended with `deadline`. A query that works for a second among fewer than eight others is still confirmed, and a surge can then make it late.
We also considered calling an origin cold until 48 of its queries have ended, but a small origin would then give a runaway 429 for hours.

## A burst that can't fit

We tried letting a node turn away a new site, even in a burst, if its queue was longer than the query's time left, or than half of it. With 2,000 audits that needed 40 s on 12 nodes, that changed nothing at all.
No node saw so long a queue while the queries could still be refused, probably because most were waiting at their origins. A mend would have to work there.

With 400 nodes, that burst also breaks the promise of a reply within a second of the deadline, on seeds 115 and 117 of 114 to 117, and before the changes above on seed 111 of 111 to 118.
Near the deadline some nodes have turns of 1.4 to 3.6 s, with either code, and admission ticks only between turns. Which seed shows it is chance: since `countWork` changed, 115 and 117 reply in time, and on 115 one audit ends late.

## Known limits

The first six have tests that fail, which are marked `@KnownBug` ([B118](bugs/B118-admission-misses-its-bounds.md)).

- A burst that can't fit is cut only at origins that hold more than about seven of it. Of 2,000 audits that need 40 s, none misses on 12 nodes, but 1,200 get 429 at their deadline on 400. [In return](#failing-closed), a burst that just fits is partly refused.
- Of 100 huge audits at once, 71 get 429 at their deadline on seed 117. Their size is not known until they have run.
- An overload of new JVMs misses [several in a hundred](#new-jvms), and more on real processes.
- Clients that each await their answer are refused once their queue is longer than about a second, even if all would be in time. An overload that is held steady looks the same to a node, and there a longer queue makes the largest audits late.
- Beside a flood at a one-core origin, others' p99 rises by 0.28 s on seed 113 and by 0.41 s on seed 114, since a round of the flood's frames is sent and received in one piece.
- A member that floods under a new name for each query gets a window for each, and its origin's `Pace` still lets about five run. Up to 1.5% of other origins' audits were refused, though none that was admitted missed.
- A burst that takes over 0.3 s to be read is partly refused, even if it would fit.
- A query that is refused after it began has been disclosed to the peers that it reached. One whose response began just before a surge can still be late.
- Time before the request is read, as in the kernel's queue of connections, is not seen. It is only guessed from late ticks, and only while the origin has other queries.

## History

The rest of this note describes the first three controls, under the names that their classes had then ([translation](names.md)).

### The third control

This was the design until "Refuse queries by the backlog of the nodes that they need, and run the oldest first".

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

#### Its rivals

All three ran in a new [simulation](../server/src/test/java/org/peerlog/simulation/package-info.java) with the real engine. Constants were tuned on seeds 1 and 7, and this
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

#### What failed then

These were switches in a working copy, on earlier versions of the simulation.

- **With no view of the network at all,** an overload of one interface collapsed: 12,400 of 14,500 started queries missed. So there is a last
  resort. A finished query whose mean hop took a hundredth of its deadline counts as pressure.
- **Giving large queries three quarters of a worker** evened out the waiting, but refused queries at 0.8× load. A head start within their own third, for
  those that have waited far longer than they have worked, removed most of the misses instead.
- **Charging a token for its queries' waiting** punished a flood's victims, which wait too. Charging for the lesser of waiting and working does not.
- **Charging a token for every costly query** shut out its own small ones after one large audit. One costly query at a time is now free.
- **The tighter target** in the last column is a sixteenth of the deadline for the wait beyond twice the work, in place of a quarter for all of it.
  It mended the cold start, but in the simulation a flood's victims were then refused (17 of 200 served), and three cases of `LoadTest` failed. An eighth failed one.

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
[the runs on one machine](one-machine-runs.md) and [journal/results/scale.md](results/scale.md) have the figures that count.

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
java -cp server/target/classes:server/target/test-classes org.peerlog.server.admission.AdmissionStudy 2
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
