# Where an audit's time goes

The first working engine with forwarding moved the right amount of data, and was still slower than PostgreSQL. This is the
trail of bottlenecks. The setting is 400 peers, 20 million facts and 12 nodes, with `tools/bench run`, and async-profiler on one node. An average audit has
about 4,000 rows and needs 12,000 facts. **The machine was shared and its load varied from 20 to 65**, so the shares of a profile are better evidence here
than the times, and each is one run. Clean figures are in [the results for the first engine](results/one-machine/first-engine.md).

## The wrong guess

We expected lone flushes and RocksDB lookups to dominate, and about 3 µs a row for the rest. The first warm profile (before b178b5b, 200 audits/s, no
writes) was 82 ms of CPU an audit, of which the links took only 16%, and RocksDB itself 2%. The workers took 72%, or 13 µs a row, with no hot loop to blame.

A pointer chase in C explained it. On that machine a load costs 7 to 18 ns within 1 MB, **205 to 273 ns within 8 MB, and 384 to 622 ns within 512 MB**
(with and without huge pages). A peer sees a binding or two at a time, so all of its structures are cold each time. An audit costs its number of
cache misses, and instructions hardly matter. PostgreSQL pays the same tax: 100 ms an audit there, twice what the same work had cost in an earlier trial elsewhere.

## What was done about it

| change | commit | what the profile showed |
|---|---|---|
| Huge pages for the heap | | The cache lookups' share fell from 22% to 18% ([fact-cache.md](fact-cache.md)). |
| Peers with the same rules share one plan; a key's filter is three pointers away instead of eight; a row set keeps each hash beside its row's number; cheap local goals are worked out again rather than kept | b178b5b and its parent | Row sets fell from 13% to 7%. Lookups stayed at 27% of a smaller total. |
| **The sequel**, below | b178b5b | With the row above: 82 ms to 67. At 200 audits/s on 20 cores, p99 went from 6.1 s (saturated) to 0.46 s, though the machine was also calmer. |
| Thirty bindings' facts are fetched together (`Lookahead`), so their misses overlap | fc8137a | Lookups fell from 23% to 18%, the looking ahead included. We had hoped for 10%. |
| Headers are decoded once for each site, so comparing them is comparing pointers | fc8137a | `equals` had been 4%, and left the profile. |

### The sequel

In `source(K, Part, Maker), status@Maker(Part, Status)`, every source went to the origin, which sent it back out to its maker, who
answered again. The origin kept five hash tables for each row. Yet the peer that finds a source is about to call that very maker, about that very part.

So the return address now carries the query's second call. The finder sends the source to its maker in the batch that it was sending anyway, and the maker
sends the finished row. The origin keeps one table. It is only an offer: a maker whose relation is private, absent or forwarding passes the source
on unchanged, and the ordinary path deals with it, so no rule about errors or access had to be written twice.
[evaluation.md](evaluation.md) has the counts with and without it.

The price is privacy. The peers that the first call reaches see the second call's name and constants, and a maker sees the row that names it. So
the sequel is dropped at any relation that is not public. The first version missed that a public rule may join answers from a restricted relation
elsewhere; a review caught it (35592ac).

## What failed, or was not worth it

- **Resting between slices** ([full-size.md](full-size.md)) was made for 400 machines and first applied everywhere. On 12 nodes it saved no CPU, and took an unloaded
  audit from 60 ms to 341 and the left-recursive one from 107 to 1,112 (medians of five). Since 2318442 it is off up to 16 nodes, and at the origin.
- **Merging a site's reports** to save packets deadlocked the ledger in the simulation, and was never committed: two merged reports can each rest on the other.
  Holding them whole did work, until [sorting at the origin](sorting-office.md) replaced that, and the rests.
- **The quick compiler alone** (`-XX:TieredStopAtLevel=1`), to escape the warm-up: 185 ms an audit against 113, on two like machines.
- **Switches on types** in the inner loop took 10% of the CPU in that run, as method handles. Every JVM passes through that tier, so they are now `instanceof` chains.
- Shipping the whole rest of a query to other peers was rejected by argument. It would show them the query, and need its own rules for access.

## What bounds it now

At fc8137a, with 1,000 writes a second: workers 56%, of which fact lookups 18, row sets 8 and decoding 7; the JIT compiler still 14% after a minute; links 9%;
HTTP 9% and replication 7%, both mostly for writes; the collector 4%. An audit allocates about 9 MB, which is itself a stream of cache misses.

Next we would unfold small local relations into their callers' plans, which removes two of a peer's four tables; evaluate a batch a step at a time
instead of a binding at a time; and give each node one write-ahead log.
[What a row costs the evaluator](evaluator-cost.md) tells how the first two went.
