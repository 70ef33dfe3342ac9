# B56: nine frames make a node refuse every query

- Status: mended
- Promises: P90
- Tests: EngineBoundsTest, SiteLeaseTest, security/renewed_sites_lock_out_every_query.py

## How it showed

An idle node gave 429 to 8 of 8 queries, 45 s after the sender of nine frames had hung up. By the code, that lasts 24 days, or until a restart. This breaks P90 of [the promises](../../acceptance/promises.md).

## Cause

Pins from anybody open a site in anybody's name (`Sites`). Its terms may be padded and it never reports, so `MemoryBudget` stays crowded.

## Fix

- A site lives on a lease of 30 s. It asks its origin to renew that after 10 s and after 20 s, and the origin replies `Renew` or `Finish`. Only the node that the terms name can renew, and its `Check` does so too.
  A site whose lease runs out fails as it would on a lost link, so an origin that was only slow starts another attempt at the same versions. The lease is counted in ticks of 2 s, so a pause of the site's own node does not use it up.
- A site whose deadline comes first never asks. A first version asked every 5 s whatever the deadline, and one admitted query in `LoadTest`'s flood then missed its deadline: in an overload all queries last long, so the busiest origin got the most requests.
- A tick shares a turn that the worker takes anyway. With turns of their own, 20 µs each, `LoadTest` refused 2 of 54 queries beside large audits on seed 111. That shows how near [B122](B122-small-origins-refuse-a-light-load.md) leaves that scenario to its bound.
- Pins and bundles open a site only if the origin sends them, terms may have no bytes to spare, and a deadline is at most a day away. Work in another's name is reported to that origin, which finishes it. A site that is sent over 1 MiB before its first turn asks at once.
- A lease does not stop a true origin, and a node is the true origin for every peer that it hosts. So `MemoryBudget.isCrowded` now counts all that one other node has caused, as sender or as origin, as one member's. So do the versions that are kept between its attempts, which have no lease and can stay for a day. Alone it can't keep queries out, and they take their memory from it.

## Test

`EngineBoundsTest` and `SiteLeaseTest`. Without the fix, pins from a third node and padded terms held memory, one node's sites in six names made the node crowded, and a site with a silent origin was still open after 33 s.
`security/renewed_sites_lock_out_every_query.py` is an attacker that renews its leases. It takes the place of the first case, whose frames are now refused.

## Cost

**Wire:** the frame `Renew`. A query with a deadline of 30 s or more costs two small frames for each site every 10 s. An origin that is silent for 30 s loses the work of its attempts.
A node on which one other node has caused most of the memory in use goes on admitting queries, as it did if one member had.

## Attempts to break it

A reviewer who did not write the fix ran the original case and the one that renews its leases, and both passed.
In the engine's harness, the origin's frames were held for 34 s, in three ways, from each of the first 14 steps of three queries with negations, an aggregate and a loop. All 126 answers were complete and right.
On real nodes, an answer of a million rows was complete for a client that read slowly for 40 s, and, after a second attempt, also when its origin was stopped for 40 s in the middle.
The versions that 3,000 ended attempts leave behind keep no query out, but they did fill the list of readers that a copy gives its partner. That is mended under [B22](B22-retry-reads-a-later-version.md).
