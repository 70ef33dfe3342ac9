# How facts are laid out on disk

## The problem

Nearly every read asks for one text key and gets 0 to 5 rows. PostgreSQL spends about 4 µs on each fact that an audit needs, all told,
and the first design (one RocksDB key for each fact) had been measured at 6 µs for the lookup alone. The same store must load 50 million
facts with a second index at 200,000 a second, keep every version for 30 days, and cope with a key that has millions of rows.

All figures are from `StoreBenchmark`: a three-column `bom` with one extra index, 2.5 rows to a key, entries of 30,000 rows.

```
tools/test-java -Dcopies=64 -Dfacts=50000 org.peerlog.peer.store.rocks.StoreBenchmark    # many small peers in one process
tools/test-java -Dfacts=50000000 org.peerlog.peer.store.rocks.StoreBenchmark             # one large peer
```

Names are scrambled, as in Keelworks, or with `-Dserial=true` numbered in order. **The 32-core machine had a load average of 15 to 80
throughout, and each figure is one run.** The rows of one table ran at the same time, and can be compared with each other; the same run
repeated later differed by up to 50%.

## Options

- **(a) A key for each fact,** under a hashed prefix with a Bloom filter, read by seeking an iterator. Measured at its best: the iterator
  was reused and never refreshed, and no log was kept. It is `KeyPerFact` in 9c38437 (`-DkeyPerFact=true`), removed in a1f1ed9.
- **(b) A value for each leading value,** so that a lookup is one point read. Writers append through RocksDB's merge operator, without reading.
- **(c) A value for each 16 neighbours:** as (b), less the key's last four bits. With scrambled names no two keys are neighbours, and it
  *is* (b); so one build (ae44953) measures both.

On one core, with no fact cache, at 9c38437 (lookups by the clock):

| 64 copies of 50,000 facts | load, µs of CPU a fact | bytes a fact | lookup, µs |
|---|---|---|---|
| (a) | 4.4 | 94, in write-ahead logs | 6.0 |
| (b) | 5.7 | 64, with the log | 7.6 |
| (c), serial names | 3.8 | 38, with the log | 7.4 |

| 1 copy of 20 million | load, µs of CPU a fact | bytes a fact | lookup, µs |
|---|---|---|---|
| (a) | 7.5 | 60 | 16.7 |
| (b) | 7.3 | 45 | 13.2 |
| (c), serial names | 5.9 | 31 | 17 to 26 |

We kept (c). It is the smallest, and the cheapest to load when parts are numbered in order, as real ones often are. A point read needs
no iterator to be kept and refreshed, and one value is the natural unit to cache. It is **not** faster than (a) on small stores, and a
serial bucket is slower to read uncached, because it has to be merged from more files.

**Wrong guesses.** We expected a point read to take 1.5 µs. It takes 6 to 9 on small stores and 13 to 23 on large ones here. The profile is
flat and nearly all waits for memory: filters, decompression, the index block, the block cache's table. We also designed (c) so that one
miss would warm many keys, before seeing that Keelworks scrambles its names. So no layout reaches the target, and the work moved to
[not missing](fact-cache.md).

## Large groups, without reading before writing

A blind append can't know that its bucket has grown to a million rows. Counting would need a read for each write, or a table as large as
the index. Instead each append is sampled with a probability of its size in 4,096 bytes. A sampled one reads the bucket, drops resent rows,
and spills any key above 2 KiB to layout (a), right after the bucket. A key with 10,000 rows is then read at 0.4 to 0.65 µs a row.

## Loading

A profile showed about 18% in sorting, 17% in RocksDB's skip list, 10% in crossing into native code, 16% in flushes and 24% in compaction.
135a32b sorts packed digits rather than comparing arrays, and hands RocksDB one serialized batch. Then, for 30 million facts on one
core (level 0 and the log uncompressed in all four; the settings were changed by hand in `Tuning`):

| | load, µs of CPU a fact | bytes a fact | lookup that misses, µs |
|---|---|---|---|
| leveled | 7.4 | 45 | 15.5 |
| leveled, 8 files in level 0, clock cache, hashed blocks | 7.3 | 48 | 16.5 |
| **universal, 8 runs** (with a clock cache) | **5.6** | 45 | 17.4 |
| the same with 2 KiB blocks, restarts every 4 keys | 6.0 | 49 | 16.2 |

Universal compaction stays (532cb90), with the default block cache and LZ4 everywhere; at 10 million facts it had made no difference.
Memory-mapped, uncompressed files read faster (6.6 µs against 11.6, at 10 million) but took 67 bytes a fact, count against the process's
memory, and turn a disk error into a crash.

At 532cb90, 50 million facts, with a heap of 1,200 MiB:

| | facts a second | µs of CPU a fact | bytes a fact | most disk | most memory |
|---|---|---|---|---|---|
| one core, shared with other work | 145,000 | 6.0 | 46 | 3.1 GiB | 1.4 GiB |
| any core | 233,000 | 7.2 | 46 | 3.5 GiB | 2.1 GiB, with the fact cache's share also tried as block cache |

**Misses.** 6 µs is 166,000 facts a second on a core of its own, short of 200,000; and 46 bytes is within the 80 allowed but above the 40
that we aimed for. The cost is for each key, and a second index in random order has nearly a key for each fact. Next we would buffer
several entries and write sorted files directly, which skips the skip list and the flush.

## Loading, again: rewrite each fact once

Through HTTP, 16 million facts with scrambled names cost the primary 6.9 µs each (0d514df): compaction 32%, the skip list 16%, flushes 16%, and our
own sorting and packing 17%. Universal compaction as we had set it merges a run into any older one of its size, so a fact is rewritten again at
each doubling.

`StoreBenchmark` with `-Dfacts=16000000 -DmemoryMiB=256` flushes about as often as a full-sized load does. One core each, all at once, on a busy machine;
the settings were changed by hand in `Tuning`, at 0e6871e:

| | load, µs of CPU a fact | bytes a fact | lookup that misses, µs |
|---|---|---|---|
| 8 runs, merged by total size | 6.5 | 46 | 12 |
| tiers of 10 runs of a similar size | 3.8 | 50 | 27 |
| tiers of 14 | 3.9 | 50 | 15 |

Tiers save 40%, but end with a tail of small runs, whose length is luck and which every lookup must probe. So we kept tiers, of 12, and
`Compactions` merges the tail three seconds after the last flush: 256 MiB at most, a few seconds' work (749f82e). One full merge at the end would read
best, but takes a minute for 50 million facts, just as queries begin. Tiers are slow to reclaim space, so a sweep now ends with a full merge.

With `-Dfacts=10000000 -DmemoryMiB=682`, again side by side:

| | load, µs of CPU a fact | lookup that misses, µs |
|---|---|---|
| before | 5.4 | 9.4 |
| **tiers, the tail merged, and 07c4784** | 4.4 | 8.2 |
| the same, with entries of 120,000 rows | 4.9, 5.0 | 9.0, 8.7 |

07c4784 samples a row or two less often, starts the sort after the bytes that all events share, and touches sorted events ahead of their use.

End to end, `tools/measure-large-peer` loads 50 million facts, replicated. Both nodes and the loader shared four cores; these are all the runs.

| | 0d514df | 749f82e | 749f82e and the manifest's seal |
|---|---|---|---|
| the machine's load average, on 32 cores | 81 | 37 | 41 |
| facts a second | 288,000 | 307,000 | 301,000 |
| CPU seconds, primary and replica | 304, 280 | 276, 234 | 272, 251 |
| bytes a fact | 36 | 36 | 36 |

So with cores of their own, both versions meet the goal of 200,000, and here the gain is only a tenth, which is within this machine's noise.
These names are in order, so buckets are full and a merge has few keys to move. With scrambled names, 16 million facts through HTTP went from 6.9 to 5.3 µs each.

**Wrong guess.** Larger entries should have halved the skip list's work. They cost more in all, probably because their events no longer fit in the processor's cache. That also
counts against writing sorted files directly, which needs entries larger still. It would spare the third that goes to the skip list, the log and
reading the skip list back, and is still the next thing to try, with events packed in one array.

## Smaller decisions

- **A database for each copy,** so that a checkpoint is hard links and a rebuild is a rename. 170 copies held 1,467 file handles at most.
- **Our own budget for write buffers.** RocksDB's manager flushes the database being written, not the fullest. The model test found that
  a flush asked for during a write stall is refused with "try again", which we had taken for a bad disk.
- **No counts are kept,** since writes are blind. Sizes above 131,072 facts are estimates.
- **Nothing pins a version.** A reader checks that its version is still retained after it has read, so snapshots cost nothing to hold.
