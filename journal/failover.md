# Failover in three seconds

**The problem.** With 2,428 queries in flight, the slowest took 4.9 s after a pause and 4.5 s after a kill
([the timed fault test](fault-test.md#time)). On [400 machines](full-size.md), paths stalled for 1 to 3 s, so links were given 3 s of
patience, and a pause then cost 4.4 s.

## Where the time went

We listed each origin's answers for each half second, beside a profile. Little of it was failover.

| | how we knew |
|---|---|
| **Reading a busy key's history:** 44% of a node's CPU | The test rewrites one key of each peer many times a second. It has a few facts and thousands of events, and every read replayed them. An earlier profile had put this at 8%. |
| **One slow origin** | The node that had just restarted answered 90 a second and the others 380, with as many clients each. Its queries spent 4 s, mostly waiting to be admitted, and were complete at the first attempt. |
| Noticing a pause: 1.3 s | Half of the origins answered nothing for that long. |
| Starting over | About 500 queries, since the rest are waiting to be admitted or keep to the other parity. Redoing all of their work takes the cluster 0.25 to 0.4 s. |

So **replaying only the lost part was not built.** It could save those tenths at most. In return every site would keep all that it has sent,
for every query, and a cycle through the lost node would have to be sorted out from the rest. It becomes worth it only when queries are so wide
that some node is always failing.

## The timed test, step by step

One run each, on 32 cores that were **not idle**, as the test asks that they be: other work kept the load average at 22 to 86, and where
we looked, the nodes got 15 to 20 cores. The rows marked * ran the test's first four faults from a script of our own, to see the timeline. Other changes lie
between the rows.

| code | pause, 25 in flight | pause, 2,428 | kill, 2,428 |
|---|---|---|---|
| 0d514df * | 1.38 s | 5.7 s | 4.3 s |
| suspicion, and scans cached (348e896) * | 0.64 s | 7.2 s | 6.1 s |
| a busy key's page is kept for each version (fbc960a) | 0.66 s | 5.0 s | 4.0 s: **failed**, 434 queries of 25,171 |
| a head start for older queries (61689cb) * | 0.60 s | 2.9 s | 2.1 s |
| new admission, and briefings (9bedbab) | 0.67 s | 1.8 s | 3.2 s: **failed**, 29 of 26,011 |

In the last run the load average was 86, and the cluster answered 1,150 a second during the kill, against 2,250 during the pause.
2,400 clients that never rest then wait 2.1 s each with no fault at all. The profile is now flat.

## Suspicion

One timer had two jobs: to be short for a paused node, and long for a path that stalls. But a new attempt at the other copy is always
safe, so it need not wait for the link to be given up.

| silence after a ping | what happens |
|---|---|
| 250 ms and two round trips | The node is *suspected*. New queries avoid it, and those with a message outstanding to or from it start over. Nobody is named, and nothing is closed. |
| 1 s | It is left out of routes, so that a peer with two silent copies is named as soon as before, should the deadline pass. |
| 3 s | The link is closed. |

A site that suspects another tells the origin, and keeps its tables. Three rules keep false alarms cheap (`Hedging`): a query with nothing
outstanding there goes on, each further restart needs twice the silence, and an attempt waits a quarter of its own age.
We did not keep the old attempt running beside the new: that doubles the work just when a node is missing, and the two would pin different versions.

To try it, 8 nodes ran the fault test's clients through its relays, with a deadline of 10 s. Twice a second for 30 s, one direction of a
random link stalled for 1 to 2.9 s, so about one link in seven was stalled at any time. Then a node was paused.

| | answers | incomplete | p99 | slowest | links lost, with the pause's | slowest after the pause |
|---|---|---|---|---|---|---|
| patience 1 s (0d514df) | 1,807 | 2, naming healthy peers | 4.1 s | 10 s | 57 | 1.4 s |
| patience 3 s (0d514df) | 2,283 | 0 | 2.9 s | 6.1 s | 4 | 3.6 s |
| **suspicion** (9bedbab), three runs | 2,172 to 2,198 | 0 | 2.3 to 2.9 s | 6.9 to 8.6 s | 4 | 0.61 to 0.66 s |
| with the two mends [below](#what-went-wrong), one run | 2,555 | 0 | 1.9 s | 7.9 s | 4 | 0.61 s |

So among stalls it is about as good as waiting, with a longer tail: 8% of the queries started over, none more than five times. The price of
the longer patience is that a write to a peer with a paused copy waits 3 s for its 503.

**News of a dead node is not spread.** Each origin finds it within 0.6 s, once for all its queries. Gossip could save half of that, and
would let one member have a healthy node shunned by all.

## A head start for older queries

A site served its queries in the order their messages came. One that had waited 3 s to be admitted then queued at each of 60 hops like a new one.

| option | |
|---|---|
| Earliest deadline first | Not built. A client would buy priority with a short deadline, and a long one could starve. |
| Oldest first | Not built. A long, chatty query would always win. |
| **A head start of a sixteenth of the age, up to 250 ms, for sites that have done little** | After the pause, the restarted origin's median was 4.3 s against the fastest's 0.9; with this, 2.6 s against 1.1. |

It helps where one node's workers are the bottleneck. With all nodes sharing 8 cores and 828 in flight, it showed nothing: 2.9 and 2.5 s
without it, 3.1 and 1.8 s with it (23b8bce).

## Telling a later attempt its versions

A later attempt must read the versions that the first one saw, and every frame listed them all: 1 kB at 400 peers.

| option | terms and briefings of later attempts, `tools/simulate 0 20000` |
|---|---|
| Leave them out where the receiver has already been heard from (412ca71) | 520 MB, of 950 MB in all their frames. It saves only 29% of long terms, since most frames are the first on their link. |
| Sites remember what they read | Not built. How long to remember is a guess, and a wrong guess costs an attempt. |
| **As well, the origin briefs each node on its own peers** (9bedbab) | 100 MB, of 521 MB, for 1.6% more frames |

Nothing waits for a briefing. If work overtakes it and reads a later version, the origin refuses the report, as it always has, and the next attempt
lists everything. That cost 0.3% more attempts, on a network that reorders on purpose. The first option stays for `as_of`, which the origin does not check.

## Probing before the query stalls

On [100 machines](results/scale/100-machines-2e2f53d.md#a-killed-or-paused-node) a pause raised p99 from 0.85 s to 2.0. Each origin learns of it alone, so about one audit in twenty pays, and p99 is among those.
`LoadScenarios.failover` stops the busiest of 100 nodes at 40 ms. It showed that an origin probed only once its *whole* ledger stood still, and a wide audit's other branches go on for most of its life.
Now an attempt looks every 100 ms, or a quarter of its age, and probes the nodes that owed a report at two looks in a row. Each cell gives seeds 201, 202 and 203; we tuned on seed 1.

| | when the ledger stalls | **at two looks** |
|---|---|---|
| from an origin's first bundle to its suspicion, p50, s | 0.66, 0.70, 0.70 | 0.48, 0.48, 0.48 |
| the same, p90 | 1.12, 1.25, 0.89 | 0.49, 0.49, 0.49 |
| p99 of all audits in the next 10 s, s. With no fault it is about 1.4, since this model has no paths | 1.71, 1.82, 1.99 | 1.57, 1.64, 1.71 |
| 40 nodes, lossy, no fault: audits that started over, of about 480 | 0, 0, 2 | 6, 2, 3 |
| the same at 3× overload, of about 1,150 | 18, 10, 10 | 19, 36, 37 |
| goodput in that overload | 83, 98, 91 | 93, 88, 95 |

The model's detector is hastier than the real one, which takes any byte for a sign of life. Looking every 60 ms gained nothing, and sent seven times the pings with no fault.
`Hedging` delayed nothing: a first hedge is due at once. What remains is 0.15 s to the probe, 0.33 s of silence, and the whole audit again.

## What went wrong

- **Seed 3348 named a healthy peer,** on the first run with suspicion. The faults were older: with several nodes dead, sites always reported them before the origin's own
  ledger stalled, so it never probed, and tried one link after another for 45 attempts. It then gave a list that was a minute old. Now it probes whatever another has lost, and strikes off
  a peer that has answered since (348e896).
- **A one-way cut took 3.3 s** in the long fault test, which passed. We guessed that the end which still heard the other saw no silence, and had a node
  tell its suspect so. That closes a real gap, but the cut still took 3.3 s. It was the third in a row on one link, and the round trip was the lesser of
  the last two, so stalls had passed for distance. With the least of all, it takes 0.8 s.
- We expected detection and the surge of retries to be the cost. Halving the first did nothing for the crowd.
- Caching scans did not help a key that is itself being written, and the second row above was slower than the first.
