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
| frames of probes | Held for 8 s. After 4 s they leave with the next visit or reply to that node | Packets and wake-ups are what costs. That also gathers the probes of writes |
| frames of mappings | Not held | See below. A link that a write has changed is mapped with no probe, so a rerouted loop is known in seconds |
| a dense graph | Where two long chains fork and the path is full, one link in 16 keeps it. No query asks to map the others until they expire | The busiest node's links fell from 3.1 MB to 1.3 |

## Figures

All are **counted** on real engines, in a copy of `RelayBenchmark` that also charges a mapping's visits to the work clock, and can tell every node that it is serving. It had 400 nodes on twins, 40 ms, and 1,000 writes a second. [The raw lines](results/probes-yield.txt) have the commands.
To stand in for full size, a step costs as much more as the graph is smaller. That overstates a mapping that an audit asks for, and has no disk.

**Audits beside the later rounds.** 100 million facts at 2 ms a step, 20 µs a frame and 150 a packet. After 100 idle seconds came 1,500 new audits at 200 a second. No answer was wrong.

LATTABLE

**Loops known, with every node serving from the start.** Each row is one run.

| | 2 min | 3 min | 5 min | 10 min | 15 min | of | before, with no queries |
|---|---|---|---|---|---|---|---|
| 200 million facts, 30 µs a step (with mappings held, as below) | 2,350 | 2,360 | | | | 2,360 | 2,354 at 30 s |
| many loops, which writes break | | 3,144 | 3,149 | | | 3,152 | 3,148 at 2 min |
| the stand-in for full size: 200 million at 1 ms | | | 2,040 | 2,323 | 2,353 | 2,360 | 2,356 at 2 min |

So the goals of 5 and 15 minutes hold, the second with little to spare. **What it costs:** on serving nodes, loops are learnt four to seven times as slowly, and a loop that a write closes for the first time takes a minute or two, unless an audit meets it first.

## What failed, and what is left

- **Holding a mapping's frames for 200 ms** saved about a fifth of the frames of the first learning. But loops that writes had broken then stayed unknown for longer: 24 of 3,152 at five minutes, against 3.
- **No paths at all in a dense graph** failed `LoopHopsTest`, in which a few of them are to be used.
- **Giving up a dense graph before it has been visited** was not built. A limit for each mapping does nothing, since hundreds begin at once, and each stops at its neighbours' candidates. A cost for each fork also ends the loops whose every part forks. So the braid is still visited, within the share.
- **The caches.** Steps already pass by the cache of expansions, and scans by all of the store's. A step's lookup still goes through the store's cache of scans, on purpose: its misses are what has the hash index built before the first audit. The kernel's cache was not measured.
- **Audits still ask for about one mapping each,** from deep parts above known loops. That is now most of what learning costs by day.
- **We expected a better p99, and the model shows none.** In it a visit waits for one slice at most, so probes cost it CPU but little time. Whether a cold disk or a withheld core makes them the tail, only real machines can say. So a walk of a second or more now logs its eight slowest visits (`VisitTimes`).
