# A large peer is ready before its audits come

## The problem

On 100 machines of one core, each node spent about 60 s of CPU on [hash index files](read-path.md) when the first audits came, and a light load was slow or refused for four minutes.
Files were built only once lookups had missed. The night's portfolios come right after the sync, so that is the worst moment.

A night could also spoil a file. A write that took over 32 MiB to save made the change feed forget its whole relation. 0.1% of 20 million lines is 40,000 rows, which by the formula is just about that much.

## What was done

| change | its own gain |
|---|---|
| Build all of a large copy's indexes once its node has saved no load for 10 s, also after a rebuild or a start | No build ran under the first audits. For 47 million facts it takes about 60 s of CPU beforehand |
| A large write gives the change feed its keys' hashes, up to a million | In the tests, the keys that it did not write stay in use. With 20 million lines, one file lasted through two nights |
| Check tables with direct reads | After a start, they took 113 MB of the page cache, and not 1,744 |
| Read each file through after a start | In two cold starts each, 0 and 12 of about 510 audits were refused, against 32 and 117 |

## What lost, and wrong guesses

- **A cheaper build.** Three fifths of its time is in stepping RocksDB's iterator, and a fifth in our own writer. Not tried.
- **Only each relation's first index** (b5c5aef5). We guessed that audits read no other. They read `bom` by part too, so 457 MiB more were built under them, and 216 of 554 were refused.
  Building all costs disk for indexes that nobody reads.
- **The lull counts only saving.** Where relations came in separate uploads, two of three builds were wasted. One `sync` of all the files has one.

The keys of a write in parts are not in the log, so a restart after such a night builds the file again. So do a few nights together, once their keys fill a third of the change feed.

## One peer of about 50 million facts

The machine was shared, with a load of over 100 on 32 cores, so the times are rough. Each JVM was told that it had one core and 4 GiB, but was held to neither.
**So a page cache that is too small was not measured.** *Cold* means that the nodes' files had been dropped from that cache. No answer was wrong.

`tools/bench`, with `--peers 2 --facts 5.5e7 --standard-rules`, puts 52 million facts on each node, about 47 million of them in one peer. It ran 10 fresh audits a second, of 3,000 rows on average, and 10 writes.

| | |
|---|---|
| tables; hash index files | 1,665; 1,417 MiB |
| a cold start, until it serves | 6 to 14 s |
| audits' p50 in the first 10 s after that; in the next 10 | 1.2 s; 36 to 46 ms |
| once warm: p50; p99; CPU for a row | 11 ms; 133 ms; 7.4 µs |
| the most anonymous memory seen | 2.3 GiB |

That would leave a machine of 4 GiB about 1.5 GiB of page cache. So 50 million facts on a node, replicas included, is about where the files stop fitting.

`tools/measure-large-peer` loaded 50 million facts in 327 s, with 278 s of the primary's CPU. Cold, it started in 11 s, and lookups over HTTP had a p50 of 11 ms and a p99 of 175. Rebuilding the replica took 63 s. We stopped it before the backup.

## Still open

A peer's small writes [wait while its own first load is saved](loads.md#other-writers). For 20 million lines that took 129 s here. In another run a waiting write got 503, which ended `tools/measure-sync`.
So the two nights above, of 69 and 52 s, come from a copy of that script with no writer during the first sync, no pinned cores, and longer part numbers.
