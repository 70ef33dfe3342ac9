# Fewer frames for an audit: no late ends, and calls held back

## The problem

At full size a few one-core suppliers are full, and their cost is frames. In `RelayBenchmark`, at 400 nodes and 40 ms, a cold audit took about 780: 366 visits, their replies, and 52 frames that only said that it was over.
It needs 135 nodes, so each was visited 2.7 times. The goal was 520, on Keelworks and on a graph with deep bills inside each maker, with no worse p99.

## What is in use

**Only the ends and the heights.** Slack by lead, which the later sections describe, was taken out in 23ff1367. With it, `LoadTest`'s threefold overload of 40 lossy nodes had three misses on seed 52043, where two are allowed.
All three were asked in the overload's first four seconds, when too many are admitted. To hold nothing after a walk's first second, or at an origin with a burst of queries, left all three.
Over 24 seeds, holding had 4 misses and no holding 6. **So that mends the one seed, and is not shown to help in general.** The cause is the admission at the onset. That simulation keeps no heights, so it no longer holds any call.

| the *taught* runs below, with heights alone | frames | p99, ms |
|---|---|---|
| Keelworks | 594, 568, 616 | 852, 867, 894 |
| deep | 596, 572, 620 | 919, 970, 1,153 |

That is 27% fewer than before. Where few heights are known, an audit now gains little more than the ends, and that was not counted again. Nor was the run on [100 machines](hundred-machines-in-turn.md) repeated.

## What it gave, with slack by lead

**The goal is missed:** a cold audit takes 550 to 615 frames once most heights are known, and 616 to 663 with few. [The raw lines](results/holding-calls.md) have the commands. No answer was wrong.

*Taught* is 1,000 audits of subjects that were never asked, after 1,000 of others, at 20 million facts. By the model that is as well taught as 400,000 audits leave 8 billion. The seeds were not tuned on.
Frames are visits, replies and ends. The probes' own frames, about 35 for each audit here, are the same before and after, and are left out.

| taught, at 200 a second | frames before | after | mean ms before | after | p99 before | after |
|---|---|---|---|---|---|---|
| Keelworks | 814, 780, 836 | 570, 550, 592 | 397, 373, 403 | 398, 388, 418 | 953, 828, 1,070 | 840, 884, 1,013 |
| deep | 826, 789, 846 | 592, 568, 614 | 409, 391, 438 | 413, 407, 445 | 930, 980, 1,283 | 959, 1,026, 1,209 |

So 29% fewer frames on either graph cost about 10 ms of the mean wait and 17 of the median. The p99 moved by under an eighth, either way.
Teaching took 1.4 to 2.3 kB of an audit's 250 to 340, and the heights in replies 4 to 6 kB. All bytes together still fell by 2 to 4%. The largest table had 128 KiB. The CPU time for heights was not measured.

*Hardly taught* is the earlier study's run, on one seed: 8 billion facts, and 1,000 audits asked twice, so that their loops are known. An origin has seen about five audits, and 30% of the calls have a height.

| each on top of the ends | Keelworks: frames | mean, p99 | deep: frames | mean, p99 |
|---|---|---|---|---|
| before | 784 | 379, 858 | not run | |
| no late ends | 732 | 379, 860 | not run | |
| depth, with one slack for each origin | 625 | 379, 851 | 740 | 412, 1,057 |
| slack by lead alone, in its first form | 644 | 384, 850 | 721 | 409, 1,080 |
| slack by lead, and heights | 616 | 396, 874 | 663 | 431, 1,098 |

On Keelworks with few heights, the design that we dropped is as good, and 17 ms quicker. It learns from one audit, where a table needs several.

**Beside other changes,** on one seed and after 600 audits: with kept tables, which already confirm the known parts in one round, 311 visits became 289.

**A walk that asks a certifier gains only the ends.** Where a tenth of the members ask one, holding saved 16% of the frames, but the mean wait rose from 550 ms to 639.
The asks leave together near a walk's end, and we believe that they overlap its thin last rounds, which holding makes wide. Counting their two rounds in each height made it 660.
So a walk holds and teaches nothing from its first ask on. In a shorter run that had the frames and the wait of no holding: 758 and 541 ms, against 758 and 542.

## Frames that are no visit

| frame | an audit had | now |
|---|---|---|
| an end that no visit took along within 10 s | 46 to 73 | 0 to 2 |
| a node's question whether a query is over | under 1 | under 1 |
| pings | 0 to 6, at nodes that are behind | unchanged |
| visits with only the checks of a loop | 14 in the model | they wait for other calls, once the loop's height is known |
| holds | none, without a fault or a third copy | unchanged |
| bookings | not counted: the benchmark has no admission | unchanged |

A node drops a query 2 s after its deadline by itself. Leaving out only the ends that come after the deadline does nothing for the default of 30 s, since the node asks after 10 s, which takes two frames.
So among more than 16 nodes, neither side now spends a frame on a query that had 30 s or less. A node of 0.4.0 still asks, and so is still told.

**The cost** is that a copy keeps such a reader for up to 32 s, and not 10. The end still rides in the next visit, and a list of four is still sent. So a copy has at most three more readers for each engine that asks it, against its limit of 3,000.
Among a few nodes the next visit comes soon, so nothing changed there, and the promise check still finds nothing held 30 s after the last request.

## Which calls can wait

A call can miss a round if another has a longer chain below it, and its node may then be needed anyway. A model with no engine tried the rules, on five graphs. [Its code](results/holding-calls-model.txt) is kept.
*Deep* scatters each bill's lines over up to three nested sub-assemblies of its maker, and *innermost* puts them all in the last. *Random* has lines of any lower level, and in *makers* each member makes only two levels.

| visits, and rounds | Keelworks | deep | innermost | random | makers |
|---|---|---|---|---|---|
| nothing held | 382, 6.43 | 382, 6.43 | 382, 6.43 | 357, 6.24 | 233, 6.75 |
| true heights, given for nothing | 256, 6.48 | 256, 6.48 | | 228, 6.25 | 144, 6.75 |
| depth, with one slack for each origin (6fce8282, reverted) | 306, 6.48 | 378, 6.54 | 373, 6.66 | 308, 6.30 | 214, 6.75 |
| **slack by lead,** at a risk of 0.3% | 299, 6.48 | 364, 6.61 | 299, 6.48 | 310, 6.28 | 217, 6.75 |
| the same at 2% | 299, 6.48 | 340, 7.02 | 299, 6.48 | 309, 6.28 | 198, 6.79 |
| the chance of being the tallest, by growth, depth and the maker's own levels | 285, 6.80 | 308, 8.51 | 298, 7.97 | 285, 6.60 | 193, 6.82 |
| the same by growth, depth and maker | 285, 6.82 | 314, 8.53 | 308, 7.99 | 287, 6.84 | 193, 7.32 |
| a logistic regression on 18 features | 306, 7.28 | 312, 7.81 | | 287, 7.67 | 193, 6.87 |

**No statistic of the origin's gained much on the deep graph without paying in rounds.** We had expected the sizes of bills, or the maker, to foretell a height. They do, but a round has hundreds of calls, and one wrong guess among them costs it.
The best single regression had 307 visits in 6.85 rounds there, after 400 audits, and did not repeat that with small changes. So the fallback is the simple table: a call's *lead* counts the forks above it that a node passed by itself. A level with one line is no fork.

### Taught heights

Only knowledge of the part helps on the deep graph. We had guessed that a cold audit would meet few known parts. But a quarter of the lines at each level are catalogue items, so most calls lie below one.

| in the model, before an audit of a new subject | calls known | Keelworks | deep |
|---|---|---|---|
| 2,000 audits, at 8 billion facts | 13% | 304 of 382 | 368 |
| 10,000 | 42% | 297 | 345 |
| 250 at 20 million facts, which is like 100,000 | 82% | 274 of 370 | 295 |
| the same, with the checks of loops held too | 82% | 265 | 285 |
| 2,500, which is like a million | 93% | 257 | 266 |

So an origin works out the heights of a complete walk, and its next visit to each node teaches those that the node's reply had wrong or lacked. The node keeps 28 bits of a hash and four of height for each, in a table that grows to 8 MiB. Its replies have one byte for each call.
There is no frame for this, and no work in the background.

- **What it shows.** A height comes only from records, which any member may ask for, and is given only for a call that the reply lists anyway. It does show that some query has passed that line, and it may be out of date. SECURITY.md says so.
- **What a lie costs.** Any member can teach false heights. A call leaves at most eight rounds after it would have, and its callees inherit that, so a walk loses no more. A query with under 3 s left holds nothing.
- **Eight rounds, not four.** With every height known, a bound of four left 288 visits of 393, and eight left 271, at no longer a wait. The model had made it three visits or so; real rounds are more ragged.
- **Among 16 nodes or fewer,** and in a retry, nothing is held or taught.

| rejected | why |
|---|---|
| Portfolios teach | Their walks keep no lines, and heights of five million parts would need them all, in pages. It would not be free |
| Each node asks its suppliers for heights when idle | A new protocol, and several passes over all bills. Not built |
| Only the origin remembers heights | It shows nothing to anybody, but learns 400 times as slowly, and kept tables know more of the same parts |
| A part's unknown height is that of its known siblings | 3 visits fewer, for up to 0.2 rounds |

## What stands in the way

- **New parts have no height.** With every height known, 393 visits became 271, which is 505 frames for an audit of the usual 366. The parts near a new subject are new too, and the model needs a million audits to come within 3% of that. Only nights or work in the background could teach them sooner.
- **A quarter to two fifths of a round is lost** while only some heights are known, and none when all are. The cause was not found. Waiting for all stragglers in a round that holds calls left the mean as it was, and so did counting only unknown calls for the slack.
- **Certifiers,** as above: their frames and their wait can't yet both be had.
- **The floor for these rounds is about 500.** Below that, a node must be visited in fewer of them, and holding small visits took three more rounds for a tenth.

## Tests

`EndedQueriesTest` counts the ends. `HeldCallsTest` runs real engines on random bills against a plain search: true heights, false ones, a private peer, a loop, a certifier, faults and a node of 0.4.0. `LineHeightsTest` has the table.
