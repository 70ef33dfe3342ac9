# Why loss makes the slowest audits so slow

## The problem

With 0.5% loss and thousands of loops, [one run](wide-area.md#the-figures) refused 49 audits and had a p99 of 3,677 ms, where an earlier build had refused none and had 1,741.
We suspected three changes between them: booking, full bundles, and the bound on direct reports. We did not bisect, but looked for the same symptoms on a small system.

That had 4 nodes on 4 cores, which they shared with the driver and the emulated network: 400 peers, 4 million facts, `--standard-rules --many-loops`, seed 7712, 40 ms, 10 ms of jitter and 0.5% loss.
It was asked 25 forms a second, and three of 271,000 rows beside them. So its few links carry far more of a large audit than those of 20 nodes do. No answer was wrong.

## Two causes

**BBR forgets the bandwidth.** Under loss, `ss -ti` showed a busy query link paced at 6.5 Mbit/s on a network that carried over 300, and it took 20 s to reach 157. Quiet links were down to 0.5.
A large audit then left up to 3 MB unsent in the kernel, and every other query on that link waited behind it. Once out of its startup phase, BBR tries a higher rate only once in eight round trips.
So a run's p99 depends on whether its 20 s hold a very large audit, and on its links' past. The two runs differed in seed, and in how long they had been taught.

**Admission took that queue for an overload.** Once the nodes were warm, every refusal had the reason `backlog`, and none came from booking. That is [B550](bugs/B550-large-walk-passes-for-an-overload.md).

## Mending the refusals

The fix was switched on and off in the running nodes, for 18 s each, with the same audits in a pair. It went first in each pair.

| | refused, of 428, 465 and 471 | p99 of the rest, ms |
|---|---|---|
| before | 30, 11, 25 | 2,925; 2,162; 2,654 |
| after | 0, 0, 2 | 3,288; 1,785; 2,318 |

## Restarting BBR lost

Setting a socket to Reno and back begins BBR's startup phase again. Commit d02c7ec8, on the branch `loops-bbr-restart`, does that once for each backlog that would outlast a round trip.

Bare sockets on the same network liked it. Ten links of each kind ran side by side for 75 s, with 130 small messages a second, and 1.5 MB about twice a minute. Cells are p99 in ms, and the worst for the large messages.

| | 400 bytes | 8 kB | 1.5 MB |
|---|---|---|---|
| CUBIC | 4,594 | 4,705 | 6,867 |
| BBR | 376 | 314 | 1,561 |
| BBR with restarts | 88 | 116 | 323 |

With a sixth of the messages and bursts of 500 kB, restarts changed nothing, with loss or without.

Real nodes did far worse. In three pairs of 30 s, the p99 of complete audits went from 1.7, 2.0 and 2.8 s to **13, 30 and 13 s,** and four audits were incomplete. A fourth run with restarts, in which we watched the sockets, had 0.9 s and showed nothing.
We guess that a restart can end at a lower estimate than it threw away, and the lasting backlog then forbids another. It is not shipped.

## What is left

**The wait under loss is not mended,** and the runs on 20 nodes were not repeated. Next we would keep the backlog out of the kernel, by `TCP_NOTSENT_LOWAT`, and let small queries' frames pass a large one's in `SendQueue`.
