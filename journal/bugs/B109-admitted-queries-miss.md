# B109: admitted queries miss in a burst, on new JVMs, beside a fault and at a full hub

- Status: open
- Promises: P49
- Tests: overload/burst_that_cannot_fit.py, overload/overload_of_new_nodes.py
- Kind: overload
- Symptom: In a surge of very large queries from many origins, and on nodes that have just started, some admitted queries get 429 late instead of at once.
- Workaround: Limit how many queries each client has in flight, and honour `Retry-After`.

## How it showed

In a burst that could not fit, 48% of the admitted queries got a late 429. This breaks P49 of [the promises](../../acceptance/promises.md).

## Cause

Admission fails open. A query stays unless a heuristic objects during one tick, on the overloaded worker's own thread, and nothing bounds what has been admitted.

## Fix

It is partly mended, by [B108's fix](B108-steady-overload-makes-queries-miss.md) and by three more rules. [The note on admission](../admission.md#bounding-what-is-admitted) has what was tried.

- A worker admits one long query for each 2.5 s of a newcomer's deadline (`LongSites`).
- A query with under 3.4 s is refused in its first second if load has held it up.
- A large or heavy site that has used much of its time has a sure share of the worker (`RunQueue`).

These are single runs of the review's cases, most of them on a working copy from before the last changes to the lanes.

| case | admitted queries that missed, at 534a749 | with those rules |
|---|---|---|
| a burst of audits | 285 of 592 | 253 of 625 |
| 24 large queries | 18 of 24 | none of 8 |
| new JVMs | 569 of 3,050 | 9 of 3,741 |
| a fault in an overload | 180 of 2,765 | none of 2,839 |
| a full hub | 14 of 894 | 17 of 797 |

Admission then came to [fail closed](../admission.md#failing-closed): under load, a query is kept only if its origin's pace backs it. That mends a burst of ordinary audits at a few origins.
These runs were on a busy machine, whose speed varied by a factor of two. Each figure is one run, and some were on a working copy with nearly the same rules.

| admitted queries that missed | just before | failing closed |
|---|---|---|
| a burst of audits | not shown, since the case measured too low a capacity | 0 of 115; 0 of 44; 0 of 303 |
| 24 large queries | 6 of 8 | 1 of 10; 0 of 8; 5 of 8 |
| new JVMs | 225 of 1,900 | 8 of 2,156; 117 of 2,282 |
| a fault in an overload | 4 of 1,174 | 3 of 1,542 |
| a full hub | 9 of 740 | 0 of 658; 7 of 738 |
| the promise check's `overload` at 10×, seed 5125 | 1,419 of 3,125 | 719 of 2,352 |

So the bug is open, for these reasons.

- Four long queries that each need a fifth of their time all miss if their worker slows by a sixth. Fewer places would only move that line, and would refuse a light load that has a few very large audits.
- A new JVM may finish nothing for seconds. Its first second looks the same under a light load, which must be served, so it keeps some tens of queries on credit.
- A node with too little CPU sends its refusals late. In the run at 10× on the earlier code, ten nodes shared a few cores, the median late refusal took 1.4 s, and two thirds of them were asked in the first two seconds.
- With hundreds of origins, each holds too little of a burst to judge by ([B118](B118-admission-misses-its-bounds.md)).
- The pace of a burst's first 0.75 s is taken to hold until the deadline, so a long deadline multiplies any error in it. With 30 s, on 12 simulated nodes and seeds 701 and 702, a burst of 2,000 that needed 20 s missed none.
  One that needed 60 s missed 196 and 321, and one that needed 120 s missed 648 and 737. That was with the attempt on [B218](B218-small-burst-at-an-idle-node.md), and it was nearly the same without it. No remedy has been tried.

[The note on admission](../admission.md#failing-closed) has the conditions under which the promise held. Its [argument](../admission.md#what-no-design-can-promise) covers only queries that hide their cost for a second. We have not shown that the misses above are unavoidable.

## Test

`acceptance/cases/run.py B109` runs `overload/burst_that_cannot_fit.py` and `overload/overload_of_new_nodes.py`, which CI expects to fail. The first passes when the machine keeps its speed.
`AdmissionQueueTest.norDoesOneThatNeedsOnlyALittleMoreThanItsTime`, `AdmissionsTest`, `LoadTest.theExcessOfABurstOfOrdinaryAuditsIsRefusedPromptly`, `LongSitesTest`,
`RunQueueTest.aModestQueryIsNotStarvedBehindLargeOnesThatCameFirst` and `AdmissionQueueTest.aQueryWithLittleTimeThatLoadHoldsUpIsRefusedInItsFirstSecond` hold what is mended.

## Cost

Of many long queries at once, a worker takes four if they have 10 s, even if more would fit: an idle node served 4 of 20 joins that needed 2 s together. In an overload, a query with a short deadline is refused if it has not finished in 0.7 s.
Of a burst that needs two thirds of its deadline, 2% to 17% is now refused, so `LoadTest.andSoIsOneThatJustFits` keeps its bounds and seeds but is expected to fail. A burst that can't fit gets about a quarter fewer answers.

## Booking

[Booking](../booking.md) bounds the admitted work. In the cases, none of 438 audits of a burst missed, and none of 2,704 at new JVMs. That note says what still fails, and what was tried.

## Slow start

[Slow start](../slow-start.md) mends most of the late refusals after a restart under a crowd. That note has what is left.

## Surges

One attempt let an origin in [a surge](../surges.md) run only as many queries with short deadlines as it had shown that it could finish. It helped `overload` and `storm`, but not `restart`, and refused light loads, so it was undone.
