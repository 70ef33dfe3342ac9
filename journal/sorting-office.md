# Sorting at the origin

## The problem

On 400 machines the consortium answered 115 audits a second at most, and what ran out was packets at the one-core hubs
([full-size.md](full-size.md)). An audit was 2,200 frames. Resting between slices had cut that by 30%, and no more.

A count showed why no amount of waiting could do better. We walked 4,000 audits of the full-size graph breadth first, in perfect
lock-step, which is the best that batching between two nodes can ever be. The mean audit reaches 4,100 parts on 128 nodes.

| frames for the mean audit | directly, with a report for each turn | by way of the origin |
|---|---|---|
| in all | 1,740 | 846 |
| in and out of the busiest supplier | 84 | 8 |
| of the 13th busiest | 35 | 6 |
| of the median node | 4.2 | 1.5 |
| of this audit's origin | 423 | 846 |

A hub is called by dozens of peers in each round, and calls 25. Those are different links, so the frames can't be merged on any of
them. But every site already sends the origin a report. If the batches ride with it, each site gets one frame and sends one.

## Options

| option | |
|---|---|
| Rest between slices, and hold reports (`Pace`, last in 3f2c503) | Bounded by the left column, and it cost an unloaded audit its 100 ms. Removed. |
| Route over a 20 × 20 grid, merging across queries, as in HPC's aggregation libraries | On paper, a link would carry 58 frames a second at the target, so there is nothing to merge. A fault in any node would also hit queries that don't need it. |
| A third node sorts, so that origins are spared | It would learn who calls whom. The origin knows that already. |
| Cache other peers' answers | It copies their data, and gains nothing on new subjects. |
| **The origin sorts** (45b5f44) | The origin's packets double, and a wide step takes a round trip, not half of one. |

Only the first and the last were built.

## How it works

A site that has more than two small batches to send, or that is part of a wide round, **seals** each for its addressee and puts it in
its report. The origin's `SortingOffice` gathers these parcels, and sends each node one bundle. The ledger still counts a parcel as a
message from its sender to its addressee, so termination, negation and blame did not change.

- **Sealed,** because a call may carry a private binding. Each end of a link gives the other an AES-GCM key. The seal also proves
  the sender, which the rule "a node speaks only for its own peers" needs.
- **Chains go directly.** A loop of 60 peers would pay double for nothing. A round in which parcels did not merge is not wide.
- **Batches over 8 kB go directly.** Their packets are full, and their back-pressure stays between the two ends.
- **The news of the end waits** up to 400 ms for another frame to the same node.

## Measured

100 machines, six of them with 4 cores; 400 peers, 60 million facts, seed 7, 1,000 writes a second; 0655027, with its constants made
changeable while it ran. Each row is 16 or 20 s of one `tools/bench run --timeline`. Raw lines are in
[journal/results/scale](results/scale/100-machines-tuning.jsonl).

| a round leaves when | frames an audit | 100 audits/s: p50, p99, ms | frames | 200 audits/s: p50, refused |
|---|---|---|---|---|
| no rounds: all directly | 2,142 | 306, 1,943 | 2,087 | 1,933, 22% |
| 2 in 3 have replied, or after 6 ms | | | 1,029 | 585, 3.7% |
| 7 in 8, or 25 ms (twice) | 670, 697 | 112, 652 and 122, 639 | 783, 795 | 406, 0.7% and 413, 2.6% |
| 29 in 30, or 50 ms | 626 | 118, 539 | 663 | 383, none |
| all, or 100 ms (twice) | 613, 633 | 139, 661 and 130, 557 | | |
| all, and chains are sorted too | 596 | 162, 1,103 | | |

The count above gives 544 for this cluster, without certifiers, so there is little left to merge. A fixed hold runs out under load, and
the extra rounds are more load. So since 3dfc7aa a round leaves when 15 in 16 have replied, or at three times the median's reply.
[That wait was later shortened](relay-rounds.md).

On one 8-core machine (3dfc7aa, 10 million facts, three alternate pairs of 12 s):

| nodes | | p50, ms | CPU ms an audit |
|---|---|---|---|
| 12 | directly | 87 / 104 / 54 | 77 / 79 / 68 |
| | sorted | 150 / 123 / 58 | 79 / 78 / 67 |
| 40 | directly | 336 / 469 / 221 | 209 / 206 / 194 |
| | sorted | 137 / 348 / 158 | 184 / 196 / 185 |

So sorting starts above 16 nodes (`query.sort-above`).

## What went wrong

- A duplicated report had its parcels sent on twice. No answer changed, but the simulation saw a frame in flight at the verdict.
- **A wrong guess:** that a barrier would cost the tail dearly, since each round waits for the slowest of a hundred JVMs. The slowest
  are the hubs, and the query had to wait for those anyway.
- We had read "batches grow by themselves under load" as a property of the design. It holds for a dozen nodes, and not for a mesh.

## What a hostile member could do

A review found three holes. Each has a test in `HostileMemberTest` that failed before its fix.

- **A seal did not stop a replay.** Tables were numbered from 0 at every site, and a seal's context is made of ids that the origin chooses. So an origin
  could keep a sealed answer, and deliver it to another query's table of the same number, one that answers the origin. Putting the attempt in the
  context would not do, since an origin can also end a site and have it born again. A return address now holds its site's random id (3b238db), for
  9 bytes in a batch of replies and 7 in an address.
- **The origin relayed without bound.** A member could make it build a frame too large to send, overflow its link to a third node, or hold any
  number of reports that were out of turn. Bundles are now cut at 1 MiB and wait for a congested link, and all of it counts as the query's memory (b3a052a).
- **A made-up node stayed down for ever.** The origin probes a node that a site complains of, and what is down goes into every query's terms. One
  complaint of node 65536 made them all malformed, until a restart (c5e1632).

An origin can still hold a parcel back and release a negation early. It could release early before; [SECURITY.md](../SECURITY.md) now says so.
