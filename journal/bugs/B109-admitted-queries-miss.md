# B109: admitted queries miss in a burst, on new JVMs, beside a fault and at a full hub

Status: open

## How it showed

In a burst that could not fit, 48% of the admitted queries got a late 429. This breaks P49 of [the promises](../../docs/promise-list.md).

## Cause

Admission fails open. A query stays unless a heuristic objects during one tick, on the overloaded worker's own thread, and nothing bounds what has been admitted.

## Fix

It is partly mended, by [B108's fix](B108-steady-overload-makes-queries-miss.md) and by three more rules. [The note on admission](../admission.md#bounding-what-is-admitted) has what was tried.

- A worker admits one long query for each 2.5 s of a newcomer's deadline (`LongSites`).
- A query with under 3.4 s is refused in its first second if load has held it up.
- A large or heavy site that has used much of its time has a sure share of the worker (`RunQueue`).

What remains is a burst of ordinary audits that needs one to four times its deadline, and a query that waits for new JVMs or behind long queries at a hub.
An origin still admits a burst unless it has evidence against it, since that of a burst that just fits looks the same.

These are single runs of the review's cases, most of them on a working copy from before the last changes to the lanes.

| case | admitted queries that missed, at 534a749 | now |
|---|---|---|
| a burst of audits | 285 of 592 | 253 of 625 |
| 24 large queries | 18 of 24 | none of 8 |
| new JVMs | 569 of 3,050 | 9 of 3,741 |
| a fault in an overload | 180 of 2,765 | none of 2,839 |
| a full hub | 14 of 894 | 17 of 797 |

The next thing to try for a burst: an origin that is itself the bottleneck knows from the past how much of its time an audit takes, and so needs no allowance for a slow start.

## Test

`acceptance/cases/run.py B109` runs `overload/burst_that_cannot_fit.py`, which CI expects to fail. `LongSitesTest`, `RunQueueTest.aModestQueryIsNotStarvedBehindLargeOnesThatCameFirst` and
`AdmissionQueueTest.aQueryWithLittleTimeThatLoadHoldsUpIsRefusedInItsFirstSecond` hold what is mended.

## Cost

Of many long queries at once, a worker takes four if they have 10 s, even if more would fit. In an overload, a query with a short deadline is refused if it has not finished in 0.7 s.
