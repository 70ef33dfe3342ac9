# What a site costs for each query and peer

## The problem

[Pulled walks](walk-records.md) left a fixed cost. Opening, pinning, closing and disclosing peers was 11% of a small audit, and a large audit touches 400 peers.
The design asked for one shared view of each version, a pin that is a reference, a disclosure that is a counter, and 80 µs for a visit.

## How we measured

A variant of `EngineBenchmark`, with real `Readers`, a real disclosure log and shared plans: the `upstream` form under the standard rules, 400 peers, 3 million facts, and a write at each peer every eight rounds.
Old and new ran at the same time on a machine with a load of up to 90. Every verdict was complete, and a digest of all rows was the same in both builds. It has no sockets, ciphers or HTTP.

A thread's CPU time moved by a third from round to round. So the parts below are profile samples, for each 100 samples of the origin's handling of rows, which did not change.

| median round of each pair | before | after |
|---|---|---|
| 200 nodes; 245 rows, 43 peers, 39 visits: ms | 2.06, 1.80, 1.89 | 1.66, 1.51, 1.30 |
| the same, all samples | 750, 749, 732 | 649, 640, 608 |
| the same, kB allocated | 1,080 | 1,020 |
| 12 nodes; the same audits: ms | 0.81, 0.78 | 0.84, 0.64 |
| the same, all samples | 409, 351 | 382, 359 |
| 12 nodes; 5,003 rows, no cache: ms | 28.7, 25.1 | 26.0, 24.0 |

"After" still had the batches of disclosures that we then dropped, which were worth about 1%. On 12 nodes the gain is within the noise.

**The engine's part of a visit is 33 to 43 µs,** both ends and the rows included, where it was 46 to 53. In a profile of small audits on real nodes, sockets and TLS took half as much as the engine. We did not measure a whole visit on real nodes.

## What each change gave

We had guessed that the cost was in building objects. It seems to be in fetching long-lived ones from main memory: the samples lay in lookups in small maps, and a constructor cost little.

| change | before | after |
|---|---|---|
| **Memory accounts are ranked only when a node runs short.** An account went into five collections that nothing reads on a node under half full. 200 nodes | 66, 63, 65 | 9, 8, 8 |
| **A pin is a reference** to one `QueryReader`, and one flag releases all of a query's pins. A copy drops released ones in batches, and before each write | 28, 29, 26 | 13, 13, 10 |
| No streams in a report, and no copy of an empty outbox | 33, 40, 36 | 26, 29, 29 |
| A miss's prefetches run with nothing between them. No cache | 52, 50 | 31, 26 |
| `Output` is a class, so the interpreter makes no interface calls to it. No cache. Making a record did not get measurably faster | 4, 5 | 0, 0 |
| The change feed's filter has three bits for a key. Alone, with 64 feeds of 9,000 and 15,000 keys: ns a lookup. The audits' feeds were too small to show it | 16 to 17; 22 to 23 | 10 to 11; 13 to 15 |
| `WorkClock` sums the collectors' times in a loop. It runs too seldom to be compiled. Alone, after 105 ms asleep: µs | 127 | 32 |

A part that has heard from its certifier now gives back the memory for those answers. It had stayed charged until its site closed.

## What lost

- **Each worker keeps its decoded walk shapes** (the commit "Try keeping each worker's decoded walk shapes"). On 200 nodes, reading a visit's header rose from 14 to 22. On 12 it fell from 5 to 3.
- **Disclosures are queued, and packed in batches** ("Pack disclosures in batches"). They went from 69, 70 and 71 to 58, 59 and 69 on 200 nodes, and from 52 and 41 to 41 and 42 on 12.
  The benchmark's nodes shared one log, which favours a queue, and it needs a lock for the whole node.
- **A shared view of each version: not built.** The snapshot, both plans, the verdict on exports and the record's key together are 11 to 13 of 750, or 8 to 12 of 380.
  A view would have to be looked up and checked against the copy's status, which fetches much the same memory. A snapshot also keeps its reader's last lookups, so workers can't share one.

## What is left

- Disclosing is a tenth of a small audit. The form logs three entries for a peer, each with four names to look up. One entry for each query and peer needs a new format on disk.
- `SharedMemory.hold` puts the site's account in a set at each peer: 2%.
- Making a record is unchanged: about 330 of 600 with no cache, of which the store is 72. The rest is the interpreter, spread thinly.

## Tests of the limits

`WalkLimitsTest` crosses the limits on a record's size, a certifier's answers, a part's calls, depth and wasted work, from both sides. None gave a wrong answer.
`tools/simulate --consults` forges calls to certifiers and their replies: 1,755 seeds passed. With the check of a reply's sender removed, seeds 9, 36, 37, 45 and 63 give wrong answers.
It is a mode of its own, so the other modes' seeds tell the lies that they told before. The limits on size are still constants, which the simulation does not reach.
