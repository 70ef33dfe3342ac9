# How soon loops are learnt at full size

## The problem

[On 100 machines](pulled-walks-on-100-machines.md#the-third-run), p99 stayed near 1.7 s through 70,000 audits. Either mappings were failing, or the audits had not yet met the loops.

## One audit is enough for a loop

`RelayBenchmark` ran real engines on 400 made-up nodes, with 8 billion facts, at 40 ms. 300 audits met 507 loops. Five seconds after the last, 46,468 of the 46,482 links, counting both copies, had their whole loop as their path.
A link is kept at its own peer, so it serves every origin, and a query may enter at any. An audit that met a new loop took 1.5 s at the median, and 2.3 s at p99. In a run of smaller audits, the median fell from 1,236 ms to 350 when they were asked again.

## But audits meet the loops slowly

A search of the graph alone, on seed 8311, gives the share of the main job's audits that meet a loop which no earlier one met. About 44% meet some loop.

| audits so far | 2 billion facts, 23,600 loops | 8 billion, 94,400 |
|---|---|---|
| under 2,000 | 31% | 35% |
| 10,000 to 15,000 | 12% | 19% |
| 34,000 to 51,000 | 5.6% | 13% |
| 51,000 to 77,000 | 3.6% | 9.7% |
| 77,000 to 115,000 | 2.4% | 7.6% |
| 115,000 to 173,000 | | 5.9% |

p99 can't fall until that share is under 1%, so perfect learning would have given what the 100 machines showed. By extrapolation, full size needs about 750,000 audits: an hour at 200 a second, as the design's model said.
Only walking keys that nobody has asked about would be sooner, and that was [a leak](bugs/B70-walk-dumps-keys-under-a-mode.md). A night's portfolios teach the loops, and so does `bench run --loops`, which asks one audit on each.

## What was costly

**A query began about nine mappings of each new loop,** since it outruns the first, and each sent its news all round. After its first six deep hops, a query now asks at every ninth. With 116 loops on 400 nodes, every choice learnt the same 10,290 links.

| later mappings at every | mappings | frames a loop |
|---|---|---|
| third hop | 1,017 | 402 |
| **ninth** | 480 | 288 |
| fifteenth | 345 | 271 |

Those trials changed the spacing after three deep hops. We made it six, since a pulled call takes two. The fifteenth would leave a short pulled loop only two chances, which a portfolio's busy sites may have used up.

**Hubs are on most loops.** The busiest peer is on 81,200, and the median one on 7,200. At 700 bytes a link, a node with two hubs wants 110 MB. With a heap of 2 GiB it stops keeping paths at 85 MB, but keeps the links, which costs a query that enters there one hop.
Saving them made about three copies on the heap, every 30 s while the node was learning. They are now written piece by piece. That was found by reading, and was not timed.

## The median at a light load

On loopback it is 18 ms, where 8997f7a2 had 13. By reading, an idle origin waits for no timer: the beat lets 1,000 packets go at once, and narrow rounds need nodes that are half busy.
What remains is that a pulled hop is two messages, and that a round waits for its slowest node. Direct calls among a few idle nodes might win that back. We did not try them, since four cores can't show the waits of twelve nodes.
