# The fact cache

The caches described here have been replaced: see [the read path](read-path.md). The rest of this note is as it was before that.

Busy indexes are now read from [packs](packs.md), which replaced the warming described here. This cache serves the rest: keys that have
been written since, indexes that are seldom read, and [scans](#scans).

## The problem

A read from RocksDB costs 6 µs or more [whatever the layout](storage-layout.md), and an audit makes about three for each row of its answer.
To beat 4 µs a fact, nearly all reads must be hits, with writes running and for subjects not asked before; and a hit must be exact at the
query's version. The commands and the warning about a busy machine in that note apply here too.

## Shape

Entries are bytes, appended to a ring of 256 KiB arrays, and found through a table of longs. The collector sees about 2,000 objects for
512 MiB. A hit takes no lock and writes nothing shared. The oldest array is dropped whole; a hot key then misses once for each lap.

We did not build the alternative, Caffeine with decoded pages, so this choice rests on counting: a key of 2.5 rows would be some 15 objects,
each a chance to miss the processor's cache, and each copied by the collector. Off-heap memory would need readers to guard against reuse.

**Exactness.** A writer changes the disk, invalidates, and only then shows its version. A reader keeps what it read only if no invalidation
came in between. We planted three bugs, and the tests caught each: keeping an overtaken read, not adding new keys to the filter
(both `ConcurrentReadsTest`), and not invalidating a large group (`ModelTest`).

## Warming

With scrambled names a miss warms one key, so a cold node pays the full price for each. µs of CPU for each lookup, background work and
compilation included, in successive millions of random lookups over 1.28 million keys in 64 copies, on one core:

| | first million | second | third |
|---|---|---|---|
| each miss fills its own key (ae44953; by the clock) | 8.0 | 3.9 | 3.1 |
| the same with serial names, ten keys to a bucket | 3.2 | 1.3 | 1.3 |
| **a busy index is scanned in the background** (ab92cb9) | 5.4 | 1.6 | 1.4 |

An index is scanned once about one key in a hundred has missed, and only if it fits in room that has never been used; so a large peer
wastes nothing. The scan also fills a Bloom filter, since many lookups find nothing. Reading ahead on the query's own thread was
rejected on paper: the first audits would have waited for it.

**Wrong guess:** that a key costs a tenth as much in a scan, as ab92cb9's message says. It is about a quarter.

## Keeping history

At first an entry had only the newest facts, since we thought that a query is seldom older than a write. A profile of a real cluster
(`tools/bench run`, 100 peers, 4 million facts, 3 nodes, 40 audits and 1,000 writes a second) said otherwise: writes touch the parts that
audits reach, and the slower a node gets, the older its queries are. Going to the disk for them took 9% of a node's CPU, two fifths of
all its reading. Since 3753284 each row carries the versions for which it holds, and that path is gone from the profile.

## Where it stood before packs

At 3753284, in µs of CPU for each lookup, with `-XX:+UseTransparentHugePages -XX:+UseSerialGC`; making the key is included:

| | 64 small copies | the same, serial names | 50 million facts (532cb90) |
|---|---|---|---|
| cache off | 6.3 | 7.6 | 18 to 23 |
| a hit, among a million keys | 0.78 | 1.7 | 0.6 to 0.8 |
| a hit, among 10,000 | 0.32 | 0.21 | 0.3 to 0.6 |

**We aimed at 0.2 µs for a hit and 1.5 for a miss, and reach neither.** A hit is two dependent reads of memory, the table and then the
entry, and on this virtual machine those are most of its cost. In the cluster above, reading was still 22% of a node's CPU, or 18% with huge
pages (one run each), nearly all of it in those two reads. What is left is to overlap them: let the engine name a batch of keys before it
reads the first.

## Scans

A whole relation was replayed from RocksDB for every read, removed facts and all. Late in the timed fault test, one small relation that is
rewritten all the time took 44% of the nodes' CPU that way. Invalidating a cached copy would not do: there is a write every few milliseconds,
and the queries under way are spread over many versions.

Since afe7281 a page of a scan is kept as it was at one version, and never invalidated. Each scanned index lists the last 256 keys written. A
reader at any other version, earlier or later, looks up the keys written in between and reuses the rest. The same serves a key with many facts.
**Wrong guess:** that this was enough. One key with few facts and a long history can't be patched from itself, and still took half of the
workers' time; fbc960a keeps its page for each version that is read. It is still replayed once for each write.

`SmallWritesTest` caught both bugs that we planted: trusting the list further back than it goes, and patching a key that straddles two pages.
2,000 random programs on one cluster then passed, in 23 minutes on four cores that a soak and builds were also using. Half way, one node used a
fifth of a core, and a fifth of that was such replays.

## Memory under writes

In a soak the heap grew by 6 MiB a minute for each node. There were two causes. A bucket that is written is cached anew, and the old entry stayed
until its slab came round. And an entry kept its key's whole history, so even the live ones grew.

Dropping the oldest slab when most bytes are dead was rejected on paper: the oldest entries are the steady ones, so it would evict those first.
Since 27663fd a shard that is more than half dead copies its live entries to new slabs, and since b0e1e64 an entry keeps only 256 versions of history.

That was **not enough.** We ran `--peers 100 --facts 5e6 --nodes 3` with `run --rate 15 --writes 1000`, four times that soak's writes for each node,
and took `jcmd PID GC.class_histogram` of each node every 30 or 60 s. Then two things were changed together, so we can't say which mattered more:
a shard is compacted when an eighth is dead (1aa321f), and the pages kept by version share 512 places in a copy, where each key had had 256 (3a126c2).

| live heap of the three nodes, MiB | first minute | seventh | twelfth |
|---|---|---|---|
| before those two | 87, 87, 83 | 96, 92, 91 | 103, 100, 103 |
| after | 90, 89, 86 | 90, 89, 85 | not run |

Single readings were up to 30 MiB higher, presumably with a large audit under way. No answer was wrong; both runs refused some in their first two minutes.
**Resident memory was still rising** after seven minutes, from 720 to 880 MiB a node, and in the longer run by about 12 MiB a minute at its end. We take that
to be RocksDB's write buffers and block cache filling their shares of `store.memory`, but have not shown it. The 30-minute soak has not been repeated.
