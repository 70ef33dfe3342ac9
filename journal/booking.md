# Booking

## The problem

[Admission](admission.md) lets each origin judge by its own few queries, after it has started them. Only a hub sees all the demand. In a simulated burst at 400 nodes, over 1,100 of 2,000 audits miss.

## The first version

It is the commit 1f369ca3, on the branch `booking`. It removes `Pace`, `Window`, the trial, `LongSites` and `TokenSites`.

- **Each node keeps a book:** its open queries, each at what its token's queries of that shape have lately cost. A place is given at once up to 24% of the newcomer's time. Beyond that a request waits until it is 0.55 s old.
  A burst that has stopped arriving then gets up to 80%, or 62% if it does not fit whole. `BookTest` asserts the bound by sums of its own.
- **An origin also books with two keepers,** the busiest nodes that it often needs. One with no history follows the votes in others' frames, which found the right hubs among 400 nodes within 5 s.
- **Five more bytes in each frame** offer spare places, and say how many the sender holds. The count is absolute, so a lost frame or a restart leaks nothing. Questions are answered on the link thread.
- **Each token has a cap** that grows as its queries end. The largest holder does not count against those with half as much, and places that are held while the node is idle soon weigh nothing.
- **The draw stays in front,** and so does the buffering of answers under load, without which a wrong estimate would end with `deadline`.

## Results

On real processes, two one-core nodes on a busy machine. Each is one run, on the working copy of the time.

| case | result with booking |
|---|---|
| a burst of audits that needs twice its deadline (B109) | none of 329 admitted missed |
| 24 large queries at once (B109) | **2 of 11 missed**; 13 of 18 before recent long work outweighed a cheap past |
| one token at five times the capacity (B108) | none of 2,558 missed, at two thirds of the capacity; 325 of 1,583 on an earlier copy with no cap on running work |
| twice the capacity at new JVMs (B109) | 3 of 2,449 missed |
| twenty costly queries at an idle node (B218) | all served |
| another member beside 1, 10 and 100 flooding tokens (B210) | all 390 served, the slowest in 2.9 s |
| the promise check's `restart`, seed 5501 | failed, but ten nodes on overcommitted cores served 8 queries a second before any fault, so it shows little |

In the simulation, with pulled walks. Constants were tuned on seeds 111 to 120, 126 and 214, and no unseen seed has been run.

| | the present control | booking |
|---|---|---|
| 2,000 at once that need 40 s, 400 nodes: missed | 1,138 | **0 to 2** |
| the same that need 6.7 s: served | 1,850 | **all** |
| the same that need 4 s, 12 nodes: served | 1,966 to 1,996 | **all** |
| 10× on 40 nodes, six runs: missed; goodput of 100 | within the bounds | 3 in all; 89 to 125 |
| half load around a pause of the hub: refused | **none** | 0 to 3.5% |
| other tokens beside a flood at a one-core origin: served | **91% or more** | 79% or more |
| a full link: goodput of 100 | 79 to 89 | 82 to 90 |
| 100 huge audits at once: missed | about 70 | about 87 |
| new JVMs at 100 nodes, seeds 1 and 2: missed | 2 on seed 2 | 1 and 141 |

## Why that version was not shipped

It refuses some of a light load that the present control serves, and ten cases of `LoadTest` fail with it. It has met few of the tests on real processes. It also adds about 700 lines, where it was meant to remove 1,000.

## What failed, and wrong guesses

| tried | result |
|---|---|
| Cost as busy time over queries ended | Work in progress made a burst look half as costly again, and 836 of 2,000 that fit were served. Open queries' work now counts only beyond what they were expected to need. |
| Giving any fresh queue the share of a burst | A step to 10× booked 6 s of work, and up to 45 missed. The last 0.3 s of arrivals now tell the two apart. |
| A standing share of 35% | Fewer questions to keepers, but up to 49 missed, nearly all asked in the first two seconds. |
| Leaving a steady overload to the book | Questions cost a hub as much as visits: goodput was 144 to 161 of 200 at 400 nodes. The draw now also goes by booked work, to keep the book short of full. |
| No draw against the origin's own backlog | A busy origin filled itself, and its backlog shut out half of the cluster. Goodput fell to between 61 and 73 of 100. |
| Admitting freely when a keeper is silent | 100 to 320 of a burst missed, since a slow keeper is silent too. The tighter rule is a likely cause of the refusals around a pause. |
| One lane for starved and overdue sites | On one seed, none of a surge finished. So all five lanes are still there. |

## What was shipped

A query is refused before Vert.x sees it, with a body that is ready, if its event loop is far behind or admission keeps refusing its token (`UnreadRefusals`). Its gain was not measured by itself.
