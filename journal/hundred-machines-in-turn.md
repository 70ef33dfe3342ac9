# Two builds in turn on 100 machines

## The questions

These were written before the machines were borrowed.

1. After a night has filled the kept files and the page cache, do kept tables still cost an audit more than `fresh`? One machine's memory and disk are too good to show it.
2. What do probes that yield, and fewer frames, do for the p99 and the rate, where a packet costs more than a row? The models show less work, but no better p99.
3. What do the slowest audits wait for? Their origins now log their slowest visits.
4. Are the first night and the next quicker?

[A hundred machines](hundred-machines.md) is about the least at which an audit's visits seldom share a node, and each machine has a peer of full size. Both builds run on the same machines and data, since hosts differ more than builds do.

## The run

100 members had 2 billion facts on a new seed (73519), on twins, 40 ms apart, with packets of 1,500 bytes and 250 writes a second. Four machines had four cores, and the rest one core and 4 GiB. Six more asked the form, with a deadline of 10 s.
*Before* is 9d254e64 and *after* is dbed70e6, which lacks a few later fixes, and still [held calls by lead](holding-calls.md#what-is-in-use). They took two turns each, and each turn began with a restart of all, no kept tables, and 180 s of warm-up. This is **scaled down.**
No answer was wrong, among 225,000 complete audits and 600 portfolios. We held the machines for 78 minutes, or 178 core-hours. [The raw tables](results/scale/100-machines-in-turn.md) have every step, and [the plans](results/scale/100-machines-in-turn.plans.txt) are kept.

| | before, turn 1 | after, turn 2 | before, turn 3 | after, turn 4 |
|---|---|---|---|---|
| refused in the warm-up, at 120 a second | 71% | 70% | 77% | 12% |
| new subjects at 100 a second: p99, or refused | 55% | 2.32 s | 64% | 1.32 s |
| at 200 | 20% | 7% | 71% | 1.81 s |
| the first night: half; 90%; last, s | 122; 141; 177 | 154; 183; 237 | 174; 193; 227 | 155; 177; 194 |
| 50 audits a second beside it | 1.67 s | 1.95 s | 5% | 1.59 s |
| the next night | 33; 50; 76 | 32; 46; 64 | | |
| then at 200, one stream of audits | fresh: 1.77 s | fresh: 1.68 s | kept: 3.18 s | kept: 1.60 s |
| another stream | kept: 4.92 s | kept: 1.4% | fresh: 1.2% | fresh: 2.33 s |
| at 300, one stream | fresh: 5.62 s | fresh: 5.8% | kept: 1.5% | kept: 3.87 s |
| another stream | kept: 1.8% | kept: 11% | fresh: 8.9% | fresh: 5.78 s |
| frames for a fresh audit at 200, with the probes' | 480 | 372 | 543 | 385 |
| the node's share of the mean core, then | 33% | 22% | 35% | 24% |
| probes' steps a second, then | 585,000 | 88,000 | 430,000 | 68,000 |

## Where the time goes

These are of turn 4, but for the next night. Shares are of the mean machine. The limits are those of [the run at full size](full-size-with-twins.md#where-the-time-goes), and were not counted again for this size.

| phase | the limit | half; 90%; slowest 1%, or last | computing | sending | disk | withheld | waiting | why the last were last |
|---|---|---|---|---|---|---|---|---|
| a new audit, at 100 a second | 0.18; 0.28 s | 0.44; 0.77; 1.32 s | 20% | 16% | 0.2% | 3% | 61% | Not traced |
| at 200 | the same | 0.59; 1.01; 1.81 s | 27% | 24% | 0.2% | 4% | 45% | Not traced |
| usual subjects, fresh, at 300 | the same | 1.01; 2.25; 5.78 s | 28% | 30% | 0.2% | 5% | 37% | Waiting in one large supplier's queue |
| the first night | 60 s at full size | 155; 177; 194 s | 38% | 15% | 0.2% | 5% | 42% | In turn 2, the busiest machines were the large one-core suppliers |
| the next night | 10 s at full size | 32; 46; 64 s | 57% | 13% | 1.2% | 5% | 24% | Not traced |

## What it shows

1. **The work fell, by about a quarter of the frames and a third of the node's CPU.** That repeated in both turns.
2. **No gain in the highest rate is shown.** Turn 2 was worse than turn 1 at 300 a second, and turn 4 better than turn 3. Two turns of one build differ more than the builds do, and so do two streams. Neither build holds 2.5 s at 300.
3. **Kept tables** were as quick as `fresh` on the easy stream, where before they took 1.8 times as long. On the hard stream they were worse than `fresh`, in another turn. So question 1 is only half answered.
4. **The slowest audits wait in the queue of one large one-core supplier.** Among the logged audits of 2 s or more at 300 a second, one visit was two thirds to four fifths of the time in three steps of four, and 96% of that visit was its queue. One node had over half of them, for spells of 5 to 12 s.
   Those suppliers are needed in nearly every round, so holding calls spares them least. In turn 2 the busiest one's twin was nearly full too. **That is what stands in the way.**
5. **The first night is no quicker,** and the next by a sixth at most, in one run. No origin here has the 8 million parts that paged at full size.
6. **After a load or a sync, a restart costs the largest suppliers five minutes.** In turns 1 to 3 their store's threads took a fifth or more of the core for that long, and one wrote a new hash index file of 1.4 GB. Turn 4 followed no sync, and had none of that.
   Meanwhile seven audits in ten were refused, while the mean machine was about half idle. We did not find why the file is not kept.

## Our mistakes

- Turns 1 and 2 gave `fresh` and kept tables different streams of audits, and one stream is much harder. Turns 3 and 4 swapped them, so each comparison spans two turns.
- Only turn 4 began without that rebuilding, so its first three rows flatter the later build.
