# Probes and mappings yield to audits

## The problem

[At full size](full-size-with-twins.md), half of the slowest 1% of audits were not large, and probes made 0.3 to 1.6 million lookups a second beside them. 99.5% of the links were known by then, so nearly all of that found nothing.
A prober took a third of its worker until that was 60% busy, which few were. A mapper had no pace at all ([B3237](bugs/B3237-the-mappings-that-probes-start-are-not-paced.md)).

## The design

A node is *serving* if it has worked on any query in the last two seconds. It knows that by itself, so it holds whoever began a probe, and nothing changed on the wire. An idle node learns as fast as before.

| while serving | choice | why |
|---|---|---|
| the share | One budget, by the clock: a tenth of a worker for mappings, or a twentieth for probes, and half that at 60% busy | A mapping's time is charged to probes too, so a node that is behind looks for no more loops |
| later rounds | The second round's starts get half as much, and from the fourth on an eighth: 0.6% | The first round finds 99.7%. The rest are insurance, and were seven eighths of the lookups |
| slices | 2 ms, now for the mapper too | Its fuel did not count the disk |
| frames of probes | Held for 8 s, and in the second half of that they leave with the next visit or reply to that node. A wide probe, as a write's is, waits 4 s at its first step, and half as long at each next | Packets and wake-ups are what costs. That also gathers the probes of writes |
| frames of mappings | Not held | See below. A link that a write has changed is mapped with no probe, so a rerouted loop is known in seconds |
| a dense graph | Where two long chains fork and the path is full, one link in 16 keeps it. No query asks to map the others until they expire | The busiest node's links fell from 3.1 MB to 1.3 |

## Figures

All are **counted** on real engines, in a copy of `RelayBenchmark` that also charges a mapping's visits to the work clock, and can tell every node that it is serving. It had 400 nodes on twins, 40 ms, and 1,000 writes a second. [The raw lines](results/probes-yield.txt) have the commands.
To stand in for full size, a step costs as much more as the graph is smaller. That overstates a mapping that an audit asks for, and has no disk.

**Audits beside the later rounds.** 100 million facts at 2 ms a step, 20 µs a frame and 150 a packet. After 100 idle seconds came 1,500 new audits at 200 a second. No answer was wrong.

Each cell has before and after.

| seed | p50, ms | p99, ms | the mean node, % busy | frames an audit | of those, for learning | probes' steps |
|---|---|---|---|---|---|---|
| 81 | 553 → 569 | 1,223 → 1,258 | 36 → 20 | 1,119 → 1,082 | 55 → 14 | 287,085 → 35,358 |
| 82 | 664 → 538 | 1,490 → 1,609 | 37 → 21 | 1,209 → 1,123 | 74 → 24 | 243,975 → 30,897 |
| 83 | 501 → 514 | 1,113 → 1,060 | 34 → 19 | 1,077 → 1,045 | 46 → 11 | 266,397 → 30,019 |

**Loops known, with every node serving from the start.** Each row is one run.

| | 2 min | 3 min | 5 min | 10 min | 15 min | of | before, with no queries |
|---|---|---|---|---|---|---|---|
| 200 million facts, 30 µs a step (with mappings held, as below) | 2,350 | 2,360 | | | | 2,360 | 2,354 at 30 s |
| many loops, which writes break | 3,100 | 3,144 | 3,149 | | | 3,152 | 3,148 at 2 min |
| the stand-in for full size: 200 million at 1 ms | | | 2,040 | 2,323 | 2,353 | 2,360 | 2,356 at 2 min |

So the goals of 5 and 15 minutes hold, the second with little to spare. **What it costs:** on serving nodes, loops are learnt four to seven times as slowly.

Those runs held every probe for 8 s at each step. So a loop that a write closed for the first time took a minute or two, against P237. With the shorter holds it is known within 20 s in `ProbesTest`. An independent test saw 7 to 9 s on real nodes, and 15 to 27 s for a loop with three calls at each step. No rest lasts over 4 s, whatever stalled a slice. Forty writes in as many seconds send a supplier 10 frames, where they sent 5. The tables were not counted again.

## What failed, and what is left

- **Holding a mapping's frames for 200 ms** saved an eighth of the frames of the first two minutes. But loops that writes had broken then stayed unknown for longer: 24 of 3,152 at five minutes, against 3.
- **No paths at all in a dense graph** failed `LoopHopsTest`, in which a few of them are to be used.
- **Giving up a dense graph before it has been visited** was not built. A limit for each mapping does nothing, since hundreds begin at once, and each stops at its neighbours' candidates. A cost for each fork also ends the loops whose every part forks. So the braid is still visited, within the share.
- **The caches.** Steps already pass by the cache of expansions, and scans by all of the store's. A step's lookup still goes through the store's cache of scans, on purpose: its misses are what has the hash index built before the first audit. The kernel's cache was not measured.
- **Audits still ask for about one mapping each,** from deep parts above known loops. That is now most of what learning costs by day.
- **We expected a better p99, and the model shows none.** In it a visit waits for one slice at most, so probes cost it CPU but little time. Whether a cold disk or a withheld core makes them the tail, only real machines can say. So a walk of a second or more now logs its eight slowest visits (`VisitTimes`).

## Probes from products alone

[B3226](bugs/B3226-probes-tell-suppliers-of-unannounced-designs.md) asks that a member's probes show only what its portfolio would. We built that: a member that lists products starts only from those, and from its links, which others' calls have made. A write inside a product climbs to it. Its tests pass (e452e747), and it is **held back,** for what it costs.

| 40 million facts, seed 91, one run of 600 new audits at 100 a second | loops known at 60 s | p50 / p90 / p99, ms | frames an audit |
|---|---|---|---|
| members list no products, so all assemblies start | 472 of 472 | 347 / 502 / 642 | 1,116 |
| each lists its share of 5,000, as under the standard rules | 11 of 472 | 379 / 2,386 / 2,837 | 1,384 |

In Keelworks no part of a loop lies under its own maker's products, and a probe from a product ends at the first fork. Only the customers' bills know that the part is sold, and the benchmark's members list no shipments of it.

To get learning back, a part that a probe has reached must itself count as announced, and send on all its lines, once. A plain search of 200 million facts (seed 71) counts what that would take: 10.6 million parts, and 8.9 million lines between members. That is about two rounds, all of which must end before the loops are known, where one round now does.
It reaches 2,295 of the 2,360 loops, and 97% is not enough for a p99. The busiest supplier is sent 601,000, so 24 million at full size, and a probe that it drops loses all that is below. So it needs a mark for each part, credits between nodes, and a retry for members that load late. We did not build it.
A sample of the calls that a night makes could also start probes. That would show nothing new, but teaches only after the first night.
