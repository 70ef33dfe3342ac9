# Overload: booking, one order, or seniority

## The problem

"New queries are refused rather than letting admitted queries miss their deadlines" does not hold in surges of huge queries, or on new JVMs. [Booking](booking.md) has 3,100 lines, and was tuned to its own seeds (B645).
A design with no forecast, *seniority*, had missed 13 admitted queries in a model where booking missed 835. Meanwhile [the walk](one-walk.md) was rewritten under both.

**Booking stays,** with a trial like seniority's for the queries that have no price. Seniority keeps the deadlines better, but it can't serve a burst that fits, and it refuses a flood's bystanders. The choice rests on the simulation alone: neither rival ran on real processes.
[The last section](#rank-and-pace) is later, was measured on real ones, and has what is left now.

Unless it says otherwise, a figure is one run of `LoadComparison` or `LoadTest`.

## The three designs

- **Booking,** as it is.
- **One order** (863987c2) keeps booking, and replaces the workers' five lanes with one rank: when the query came, plus three times its work there, plus its asker's debt. It has 240 fewer lines.
- **Seniority** (ed57eaf4) has that order, and no book. A site tells the origin if a query has waited 0.6 s in its first second, and the origin then refuses it. A *door* at each origin bounds the failed trials. It has about 2,750 fewer lines again, and needs no new frame.
  Unlike the model, it judges a site that has had 10 ms of work only by how many large sites are ahead of it. That was meant to spare large audits.

On the old walk, with seeds 1 and 2, on which seniority was tuned:

| | booking | one order | seniority |
|---|---|---|---|
| 10× on 40 nodes: missed | 0, 0 | 0, 0 | 0, 0 |
| the same: thousands of rows | 243, 226 | 238, 213 | 175, 177 |
| the same: large audits answered, of about 200 | 25, 30 | 24, 21 | 17, 27 |
| 100 giants at once: answered; missed | 0, 4; **100, 90** | 0, 0; **100, 100** | 12, 12; 0, 0 |
| 2,000 that need 6.7 s, whose clients ask again: served | all | all | **1,647, 1,580** |
| a flood's bystander: served, of 50 | 50, 50 | 47, 50 | **17, 13** |
| beside its own token's giants: served, of 54 | 54, 54 | 54, 54 | 54, 49 |

On the unseen seeds 5101 to 5103, one order and booking were alike in nine kinds of load. At new JVMs, one order missed 5, 12 and 3, and booking 16, 25 and 2.

On the new walk, with the unseen seeds 8801 and 8802. Booking had most of the mends below, and one order was not run.

| | booking | seniority |
|---|---|---|
| 10× on 40 nodes: missed | 0, **5** | 0, 0 |
| the same: thousands of rows; large audits | 230, 252; 25, 26 | 226, 205; 28, 24 |
| the same: p99, s | 7.0, 8.3 | 4.7, 4.6 |
| 100 giants at once: answered; missed | 2, 0; **92, 100** | 12, 12; 0, 0 |
| of those, ended with `deadline` and not with 429 | **18, 12** | none |
| 2,000 that need 6.7 s, whose clients ask again: served | all | **1,496, 1,657** |
| a flood's bystander: served, of 50 | 50, 50 | **13, 13** |

So large audits are mended, and seniority wins on misses, which count first. Bursts and bystanders are promises too, and it breaks both.

### What did not mend seniority

| tried | result |
|---|---|
| The model's door, which remembers for 4 s | It stays shut while the refused come back: 661 to 750 of the burst were served. |
| No door | 1,461 to 1,542 of the burst, and 10 to 161 missed at 10×. |
| Counting waits only for the first 5 ms of work, with 12 large sites ahead | Large audits were served as under booking, but 12 to 24 giants missed. |
| A door that shuts on long waits, before any refusal | Fewer rows, and 1,240 of the burst. |
| Ranking by arrival here, or with a stretch of 1 | No gain. |

A burst fails for a plain reason. Seniority holds 0.6 s of work, the refused come back after 1 to 1.5 s, and each wave's failed trials cost the hub too. Only a promise made in the first second can keep the hub busy for seven.
The bystander was not traced. Probably the flood's replies are read before the order sees them, as all frames are.

**A ticket in the 429 was not built.** A query that keeps its age would also be past its trial, so a whole burst would come back immune. It needs two ages on the wire, and does nothing for clients that do not ask again.

The model had already rejected these: strictly oldest first (5% of half load refused), keeping a query if little work is ahead of it (over 1,500 missed at 10×), and a cut-off in every frame (fewer audits).
**First-time giants can't be promised beside bursts.** For one second they look like a burst that fits. Booking keeps both, and seniority refuses both.

## Booking on the new walk

At least ten of `LoadTest`'s rows failed on it. A log of each refusal and release, with the book's state, gave these causes. **They were found on the test's own seeds, so those are tuning seeds still.**

| what was seen | cause | change | afterwards |
|---|---|---|---|
| Starved queries ended with `deadline` | A site warned its origin only when checked, and a node that has only visits is never checked | The scheduler looks every 250 ms | 1 of a surge's, then none |
| Up to 413 of a burst missed at 400 nodes; 124 at 40 | A quiet origin has now heard too few votes to know the hubs | It chooses again every 20 ms, and waiting queries book late | at most 37; none |
| 10× at 400 nodes with loss: 132 a second of 200 | With no `Finish` to ride on, a place was held 1.5 s too long. Nearly half of the frames that the hub read were bookings | News after 1 s, and a query that has won a draw takes one of an origin's first eight places unasked | see below |
| Up to 30 missed behind a full link | Loops, which are now twice as long until they are learnt, held a token's running places for seconds | A query starts out of turn after 1.5 s, if the workers are not full | within the bound |
| A light load was refused beside one giant | Each open loop was priced as a giant, and a few requests passed for a rate of arrival | A query that has reached four nodes with no long work counts as small, and a rate takes over eight | none refused |
| A flood's keeper refused 4 of 50 bystanders | They asked before the flood was known | They go on, as later ones do | none |
| No giant of a surge was answered | Each node led with another | Large sites go by when they were asked, which a lie can move by 1 s | 2 or 3 on each of eight graphs, where it was 0 to 3 |
| 6 to 8 loops missed at 40 nodes with loss, after 5 to 7 s in run queues | A loop queued behind newcomers at each hop | A chain of over eight hops that has waited a fifth of its time goes to the starved lane. A lie about that gains one asker's share of the lane | none in four loads on the worst graph, but the slowest took 9.65 s. With 0.85 s nearly all loops shared that lane, and 16 missed; with 30%, 6 did |
| 10× at 400 near nodes fell to 167 a second; 195 if no node is ever avoided | Origins [flipped](visits-at-the-origin.md#a-node-with-a-backlog) between two partners that were both full | A partner's longest backlog is remembered for 30 s, and must be under an eighth | 191; 182 with 10 s |
| 1 of 3,000 refused from cold | A keeper's answer was late, probably by lost packets, and a busy origin's queries gathered | Twice its usual places may go on unanswered | none |
| Rows left at 0.15 or 0.6 s, and the query was then late | The hub had yet to reply | No rows leave while a hub owes a reply, or the query is often queued | |

| 10× at 400 nodes, a second | with loss, seed 9342 | near, seed 9301 |
|---|---|---|
| news after 1.5 s | 132 | 194 |
| after 0.1 s; after 0.4 s | 162; 156 | 193; 187 |
| 1.5 s, and a lone query does not ask after a draw | 132 | 203 |
| 0.7 s, and the same; and four do not | 166; 183 | 195; 201 |
| 1 s, and none asks after a draw | 189 | 220 |

The last row leaves a busy origin with no bound but the draw, so we took eight. At 40 nodes even that made up to 25 miss, so it applies only above 48. A third keeper, a draw for queries that have started, and following a single vote each helped little or did harm.

After the last change, all 40 gating rows passed. 26 of them were then run once from the unseen seed 31001, without the long overloads, and **six failed**:
two surges, two bursts that can't fit, and both restarts. At the restarts, one audit ended with `deadline`, and two of 3,000 were refused.

## A light load at slow nodes

`three-copies` failed in CI with 25 refusals at nodes that were paused or cut off, where 20 are excused. We logged each refusal with the book's state, on cores that other work had slowed.

| what was seen | cause | change |
|---|---|---|
| Most were of queries with a deadline of 1 s, which read only their own peer | They booked with keepers, and needed a book under 0.24 s, though they wait for one turn at one node | A local query books only at its origin, where the first few are always taken |
| Queries with 4 s were then refused too, with about 1 s booked | Two refusals begin an overload, in which the book may be only 18% of a deadline | A book of under 16 queries may be 40% |
| A node that was cut off stayed full while it rested | Queries that lacked a peer kept their places if their rows had left | They give them up |

The nodes' share of their four cores is the check's own measure, and is 86% on a quiet machine. The host was shared, and each row is one run of seed 5206.

| build | share | faults | `busy`, of 20 | `busy_elsewhere`, of 60 | `late_429`, of 45 |
|---|---|---|---|---|---|
| before | 86% | all | 6 | 0 | 0 |
| before | 65%; 64%; 61% | the first three | 45; 32; 72 | 129; 49; 205 | 15; 8; 36 |
| after, but with 40% only for tokens that have a price | 84%; 68%; 56% | the first three | 3; 10; 43 | 0; 27; 90 | 0; 13; 29 |
| after | 64% | all | 5 | 8 | 9 |

So it failed before on CI's cores, which were about a tenth behind ours by that point of the run, and now passes at three quarters of the speed. At two thirds the load is a real overload. The three changes were not measured apart.
A third of the nodes' CPU was the compilers', and the quick compiler took more than the optimising one. Probes and the warm-up did not show.
The refusals that remain at a node that has just woken are `Crowd`'s.

## A trial for queries with no price

Seniority refused giants well and bursts badly, since it judged every query by its wait. Now only a surge is judged so: a worker has 24 young sites waiting, and most of those that it has served have proved large.
It warns the origins of all but the four oldest, with the frame that already said "starved". An origin acts on that only if the token has no price.

| 100 giants at once, in the simulation | missed | ended with `deadline` | answered |
|---|---|---|---|
| before: 12 slow nodes; 40 nodes. Seeds 1 to 6 | 83 to 98; 83 to 99 | up to 2; 13 to 23 | 0 to 3; 0 to 8 |
| sparing twelve. Seeds 1 to 3 | 24 to 34; 35 to 49 | up to 1; 18 to 21 | 0 to 3; 5 to 6 |
| sparing four, and rows wait for a report. Seeds 11 to 16 | 4 to 18; 0 to 50 | none | 1 to 8; 4 to 14 |
| and a token's later queries go with one that is warned | 0, but 11 once; 0, but 37 once | none; 3 once | 1 to 11; 6 to 14 |

The bad runs have a hub that one giant holds for 250 ms at a time, so that it has served too few to judge.
Every verdict of `deadline` came from a lone query that had let its rows go after 150 ms of silence. Waiting for every node that owed a reply changed nothing, since any frame from there counts as one. The query's own reports are the evidence now.
With 16 sites, and old or patient ones counted, the trial refused 8 of a half load, and 23 beside portfolios.
A burst of first queries that are all large, and would fit, is now cut too. The brief's promise outranks the manual's there.

## The load test's seeds

It moved from 9301 to 52001. Five of its 41 gating rows failed there at first. Three showed faults of the new trial, which were mended, so these seeds are not wholly unseen either. No constant of booking was changed for them.
One of those three then missed one audit, and passes on the new seeds since [patient work got its own lane](audits-beside-the-night.md). The other two stay on the old seeds, and are faults of booking ([B645](bugs/B645-loadtest-is-less-strict-tuned-to.md)). In a burst at 40 nodes, the origins had chosen a dozen different keepers. Each admitted 5 s of work, and much of it met at one hub.
Drawing again for running queries at 0.75 s cut one such burst from 770 admitted to 107, and left another with 51 misses, so it was not kept.

Tests that judge the same run now share it.

## Before admission sees a query

- **Clients ask again** after `Retry-After`, plus up to half as long, while a quarter of the deadline is left. With less, a query would mostly just run out.
- **A crowd of new TLS connections** waited for [the pace of handshakes](bugs/B2520-tls-crowd-waits-for-handshakes.md), and not for their cost.
- **A start** spent 0.22 s of its main thread on stretching an empty password for key stores that never leave memory.
- **Three rehearsals of requests are now one.** That of queries is still apart. One rehearsal of whole queries through the API needs made-up copies and tokens, and was not built.

### Ranking the event loop above the other threads failed

Only root may raise a thread's priority, but anyone may lower the others'. 514514f2 did that, and was undone.

| | one rank | the loop first |
|---|---|---|
| 1,000 TLS connections at a restarted node with a core to itself: refusals after the first second, one run | 683 | 23 |
| `move` with five nodes on two cores: light queries refused, one run | 283 | 609 |
| its first two moves on four cores, in turn on a shared host | 228 to 299, in six runs | 163 to 482, in nine |
| a shortened `crash` there: admitted queries that missed, in six runs | 0 to 13 | 9 to 17 |

The last two rows also had the cheaper start, and a shorter rehearsal. Lowered threads lose to every other process on their cores, such as a node that is starting, or a command.
It may be right for a node in a control group of its own, as the service is.

## On real processes

These are from one full CI run after the changes above, on the scenarios' usual seeds, with six to ten nodes. They are no measure of 40 or 400 nodes, or of goodput in rows.

| goal | scenario | seen | |
|---|---|---|---|
| 3× and 10×, steady and in a burst | `overload` | One phase missed its bound on admitted queries. Goodput kept the scenario's half | not met |
| every node restarted under a crowd | `restart` | Six late replies, and three phases that missed that bound | not met |
| half load during a pause | `three-copies` | No violation, where the run before had six refusals | met |
| half load during a move | `move` | None with six cores for the nodes. With four, B248 still shows | in part |
| beside one token's flood | `hog` | Two bystanders refused, and four verdicts that blamed a query for load | not met |

The longer book may have a price. `late_429` was 5, 4, 19 and 2 in `crash`, `disk`, `power` and `network`, and 2, 2, 5 and 1 in the run before. The cap is 45. Much else had changed between those runs.

## The goals, and what stands in the way

**None of the four goals is met in full.** An independent check ran each scenario once at fab9a1c9, on the new seeds 88020 to 88022, with ten nodes on four cores of a busy host. No row was wrong. Figures for 40 and 400 nodes come from the simulation alone.

| goal | reached | tried | in the way |
|---|---|---|---|
| 3× and 10×, steady: 99.9% of the admitted on time, at 90% of the best goodput in rows | Real nodes: 99.72% at 3×. 99.93% at 10×, with 78% of the answers of 3×. Rows were not counted. In the simulation the steady rows keep the 99.9%, but some graphs get 81 to 89% ([B1110](bugs/B1110-goodput-falls-short-on-some-graphs.md)) | Three designs, and the mends above | Refusing takes the core that the admitted need: 170 µs each. The five misses at 3× were late 429s, and were not traced |
| the same, in a burst | Real nodes: none missed in two bursts of 2,000. But in `storm` the first crowd missed 24 of 175, and six later ones 0 to 3 each. Simulated: up to 101 missed at 40 nodes on new seeds, and up to 37 of 100 giants | The trial of surges, late booking, a third keeper, a second draw | A node that has seen no surge has no price for one, and each origin chooses its own keepers |
| every node restarted under a crowd: no miss, and none refused after 15 s | 136 of 146 admitted queries missed, and then 24 of 27. All were 429s, after a median of 1.1 to 1.3 s. Each crowd of about 35 s got only 10 and 3 answers. It went on for just 8 s after all nodes served, so the 15 s were not measured | Fewer rehearsals, a cheaper start, a higher rank for the event loop | A new JVM needs about 20 s of a core to compile, and ten shared four cores. A node takes queries before it is warm: one rehearsal that gates them was not built |
| half load, also in a move or a pause: none refused | As in the table above: met in a pause, and in a move only with six cores. It was not run again | A longer wait, lower priority for the compiler, local queries booking locally | A cold event loop that lags is taken for a crowd, before admission sees the queries |
| beside one token's flood: others served, within 300 ms of their p99 | No bystander refused and none of 2,793 missed in this run, but two were refused in the run above. The 300 ms were not measured on real nodes, and are missed in the simulation | Heavy askers' lane, one cap for a member's new tokens, places for bystanders | A round of the flood's frames takes a one-core origin in one piece |

**A burst that fits** was not served whole through the clients: up to 20 of 32 large audits ended as busy ([B2881](bugs/B2881-burst-that-fits-ends-busy.md)). That led to [a new rule for asking again](asking-again.md). Admission still counts honest retries towards a flood.

**Less machinery was not reached either.** The loser, seniority, is only in the history. Admission has 3,340 lines, and we deleted none at the end. It has no unused member, and to show that one rule is not needed takes a run of `LoadTest`, which is 17 minutes of a core; we made no such runs.
`BackloggedNodes` stays. It cut the model's p99 from 4.9 to 1.9 s [beside slow suppliers](visits-at-the-origin.md#a-node-with-a-backlog), for copies that are not twins, though it costs about 2% of the goodput in a tenfold overload. [One rule for both placements](twins.md) failed three rows of `LoadTest`.

## What is left

1. Keepers are chosen by each origin, and need not be the hubs. A keeper should count the sites that have not booked with it.
2. The trial has run only in the simulation, and does not cover a token whose price is that of small queries.
3. One order has 240 fewer lines, and should be tried on real processes. It needs a rule for a flood's bystanders first.
4. B248's test is as weak as it was, and the simulation has neither twins nor kept tables.
5. A JVM's first crowd still gets most of its refusals after a second.

## Rank and pace

An independent trace of real nodes at 55954b78 showed that admission caused few of the late refusals after a restart. Of 853, 727 had lain unread while the event loop waited for a core, and 87 came from [a plain bug](bugs/B3300-port-takes-no-connections-for-a-second.md).
So these changes were judged on real processes: ten trained nodes on four cores, as root unless it says otherwise.

**The host was busy, and its speed varied by half between runs.** The same build's warm-up gave 33 answers a second in one run, and 46 in another. So single runs show little about answers, and changes were also switched on and off in turns within one cluster. Nodes get faster all through such a run, which the order of turns evens out only in part.

### What was built

- **The rank** (`FirstRank`, [B3500](bugs/B3500-refusal-waits-for-a-core.md)). The earlier try lowered a node's other threads once it had started, so a starting node starved the running ones. Now the loops go up if the process may do that, and otherwise the rest go down before anything starts.
  A loop starts many threads, through executors, and each inherits its rank. A hook in each executor would be forgotten, so one thread lowers the strays whenever the JVM's count of threads has changed.
- **The parser's timer** (`LastChance`, [B3501](bugs/B3501-query-is-refused-late-after-waiting-for-its-parser.md)). With the rank alone, 13 of one run's 17 late refusals were forms that admission first saw after 1.2 to 2.0 s. In the next three runs, 5 of 36 were forms.
- **The pace and its door** (`Pace`, [B3502](bugs/B3502-sudden-overload-makes-short-deadlines-miss.md)).
- With a prompt loop, `SlowStart` may never begin, and four misses were of short queries at a restarted node that saw no load. Other unread refusals now count as a cold crowd too. Its gain was not measured alone.

### Whole scenarios

Each cell is one run: misses; answers; thousands of rows. The crowds of `restart` and `storm` are the same 600 clients, who ask again sooner if they are refused sooner.

| | 55954b78 | the rank alone | all |
|---|---|---|---|
| `overload`, seed 9503 | 41; 11,323; 243 | 2; 8,888; 191 | 0; 11,486; 246 |
| its offered 3×, a second | 660 | 400 | 450 |
| `restart`, seed 9501 | 12; 93; 1.2 | 5; 35; 0.6 | 11; 15; 0.2 |
| the same, with no right to raise a priority | | 9; 25; 0.6 | |
| `restart`, seed 9513, one run after the other | 79; 66; 1.0 | | 13; 10; 0.2 |
| `storm`, seed 9502 | 1; 6,297; 143 | 4; 2,832; 100 | |
| `storm`, seed 9512, with equal warm-ups | 0; 4,239; 102 | | **2; 2,909; 60** |
| 1,000 TLS connections at a new JVM: refusals after a second | 908 | | 329 |
| the same, three later crowds: those refusals; answers | 261; 17 | | 0; 2 |

The old build's first runs had a quiet host. `overload` offers multiples of the capacity that it has just measured, so the new builds were offered a third less, which flatters them.
**The aim of 90% of the answers is not met in `restart` or `storm`,** and only `overload` had no miss.

### In turns, at one offered load

| answers; misses | no rank | the rank | the rank, and another change |
|---|---|---|---|
| `storm`'s crowd, warm nodes, three turns each | 5,781; 0 | 6,950; 0 | a first door: 9,789; 0 |
| cold nodes, six turns each | 2,161; **105** | 1,261; 0 | that door: 1,520; 0 |
| cold nodes again, six turns each | 4,563; 0 | 4,280; 0 | a quarter of the time for reading: 3,382; 0 |
| 2,800 queries in 7 s, one turn each | 1,472; 0 | 1,402; 0 | the pace: 1,763; 0 |

Refusals after 0.9 s were 21, 110 and 16 in the first three rows without the rank, and 0, 4 and 0 with it. The first row's turns always came in the same order, which favours the later columns. The two cold rows shared their cores with other tests, so repeat them on quiet ones.
So the rank ends the bursts of late refusals, and costs cold nodes between 6% and 42% of their answers. The door wins some of that back.

### What was tried and not kept

| tried | result |
|---|---|
| The pace by the queries that have been *kept*, as first prototyped | Replayed on the record of the 35 misses at 3×, it caught 15, or 24 with a margin of five. Counting all *open* queries caught all 35, with a margin of two |
| The pace with no door | In `PaceTest` it refuses every query at 0.75 s, so none ends and the pace stays at nothing: 8 to 23 answers where 300 fit |
| The pace with no sign of a queue | In `PaceTest`, queries that only had far to go were refused |
| The pace for long deadlines | Replayed, it would have refused 1,368 of a burst's 1,523 slow answers, which all came within 7.5 s of 30 |
| The pace at each tick of the last chance | 13 refusals after 0.9 s in a turn, and none if judged once |
| The door from a burst's first moment | 31 answers of a burst with 3 s, where 55954b78 had 161. It now waits until a crowd has lasted 0.75 s; that burst was not run again |
| One decision for every rule, in place of the ticker's window | No miss in turns, with or without it. In one `restart`, four misses had no sign of load at their one chance. With the rank the ticker is as prompt as the loop, so its window stays |
| That decision at 0.6 s | 7,689 answers against 6,950, within the warming of the nodes. It would refuse more across an ocean, so it needs a run there |
| The pace in place of the rule for deadlines under 3.2 s | 8,203 answers, where the door had 9,789 |
| A smaller `ReadingBudget` | We guessed that a loop which is never kept waiting reads more within the same share of the clock, and so starves the worker. Reading less only lost answers: see the table |
| Blaming the rank for slow warm-ups | One after the other, the two builds had 696 and 669 answers, and each kind of thread the same time within a tenth |

Nothing was deleted: this door does not replace `Crowd`, `SlowStart` or `RefusedTokens`, and no run was made without booking.

### What is left, by cause

1. **A new JVM stalls for over 0.2 s,** and so skips a last chance or sends it late. Eight of the last run's 13 misses came from one such moment at one node, and the traces have queries with no tick between 0.75 and 0.95 s. We suspect a safepoint, or admission's lock, that waits for a thread of the ordinary rank. Trace that first.
2. **The answers that the rank costs cold nodes.** The cause is not known. A lead of five steps was not tried.
3. **A lone query with 4 s, beside a crowd that is refused unread.** Its origin has under 16 open, so the pace does not judge it. These were both misses of `storm`.
4. **Load that is blamed on a query** whose links were reset again and again: 1 to 3 in three of five whole runs of `storm`, on old and new builds, each after four or more attempts ([B110](bugs/B110-load-is-blamed-on-a-query.md)).
5. **Not begun:** a query that loses its memory gets 429 at any age; reads at a cold or woken node (B571, B248, B1800); B85, B632 and B1970; floods (B642, B1113); B111 and B2881. The pace may refuse more of a burst that fits and allows under 6.4 s, and `bursts.py` was not run.

No excuse has left `expected.py`. `three-copies` and `network` had no violation, but each ran only once.

### Both were undone

Trained releases of 55954b78 and of f1e5ff5e then ran in turns on another host, with `storm` (seed 9512) and `restart` (seed 9513) side by side, on six cores each. That host was not quiet either: the old build alone varied fourfold.

| misses; answers | `storm`, 55954b78 | `storm`, f1e5ff5e | `restart`, 55954b78 | `restart`, f1e5ff5e |
|---|---|---|---|---|
| 1 | 2; 3,576 | 50; 141 | 43; 29 | 1,042; 0 |
| 2 | 32; 897 | 4; 277 | 1,041; 12 | 225; 0 |
| 3 | 47; 1,853 | 1; 762 | 466; 29 | 7; 0 |

The new build served fewer answers in every pair, and `overload/overload_by_one_token.py` failed once for its goodput. To refuse more is no fix, so the rank (58516eb5, with its case in 526f9a38), and the pace with the parser's timer (1489418c), were reverted.
The two builds differ in much else, so these runs do not show which change lost the answers. Measure each of those commits alone, on quiet cores, before it comes back.

### After the revert

Untrained builds of 55954b78 and of 7c108c5d, which lacks both changes, ran in three turns on a quiet host. `storm` (seed 9512) and `restart` (seed 9513) had eight cores each, side by side.

| misses; answers | `storm`, 55954b78 | `storm`, 7c108c5d | `restart`, 55954b78 | `restart`, 7c108c5d |
|---|---|---|---|---|
| 1 | 0; 7,648 | 0; 8,337 | 2; 926 | 2; 923 |
| 2 | 0; 7,139 | 0; 7,917 | 2; 934 | 2; 1,090 |
| 3 | 0; 8,995 | 0; 7,334 | 2; 1,211 | 2; 1,046 |

So without those two changes as many are answered as in 0.4.0. The changes themselves have still not run on a quiet host.
