# Packs: one read for a key, whatever the relation

Packs have since become files that survive a restart: see [the read path](read-path.md).

## The problem

At full size a node holds 40 to 110 million facts, and [the fact cache](fact-cache.md) holds a few million. With the cache off an audit cost
180 ms against 60. We reproduced that with 57 million facts on each of two nodes: after 70 s of audits, reading was still 53% of a node's
CPU, and 40 of those points were in RocksDB's `Get`. That profile is flat: the index block's search 4.3, decompression 3.3, the write buffer
3.2, `pread` 2.9, `malloc` 2.1. And an audit pays it three or four times for each part, once for each relation, often to learn that there is nothing.

## Options

Only the last was built.

| option | why, or why not |
|---|---|
| Tune RocksDB: hashed or smaller blocks, no compression, mapped files | [Measured before](storage-layout.md#loading): no gain, but for mapped files, which gave 1.8× for half as much disk again. |
| Batch misses with `multiGet` | It saves the crossing into native code, which was 2 points of the 40. |
| Put the key before the relation on disk | At best 3 or 4 times fewer reads, each as dear. A scan of a tiny relation would walk the whole peer, and dropping an index would rewrite it. |
| Cluster by key in the cache only | Helps hits, and does nothing for misses. |
| **Copy busy indexes into a hash table by key** (eedad09, b0e1e64) | One read for all relations and none of an LSM tree's levels, filters or history. It is only a cache, so the disk format and the write path stay as they are. |

## Shape

A `Pack` is some whole indexes at one version. A directory leads from a key's hash to a bin, where all that key's facts lie together. As much
as fits is on the heap, with a bin for each key. The rest is in a file, in checksummed bins of 256 bytes, so its directory is a 64th of its
size. The file is read with `pread`: a mapping would count as the process's memory. It is built in two passes, with 16 MiB of buffers whatever its size.

**Exactness.** A pack never changes. Each write adds its keys to a small Bloom filter before its version is shown, from before the build starts.
Those keys, and versions older than the pack, are read as before. A pack whose filter fills up is rebuilt or dropped, and so is one whose
file is damaged. We planted three bugs. `PackedReadsTest` caught two: not noting writes during a build, and serving an older version.
It missed the third, packing a later version's facts, whose window is a few microseconds; `HoldingsTest` was written for that.

**When.** An index is packed once about one key in a hundred has missed, with those that are nearly due. So indexes that are read together
share a pack, and those that nobody reads (here the reverse ones) cost nothing. Packing takes about 0.7 µs for each fact of
the peer, or 1 µs from a cold disk, on a thread that gives way to queries.

## Results

0e6871e against the same with packs, **one run each** from a fresh start, on three cores of a busy machine. Every answer was checked.
Shares are from async-profiler, on one node, at the end of the run.

| `--peers 4 --facts 6e7 --nodes 2`, heaps of 2 GiB | fact cache alone | with packs |
|---|---|---|
| p50 in each 15 s, ms | 2,851, 853, 129, 40, 26, 29 | 245, 59, 30, 13, 10, 12 |
| p99 in the last 15 s, ms | 1,082 | 344 |
| reading: samples in 20 s, and share of the node | 1,820; 53% | 414; 22% |
| of which RocksDB, and the pack's file | 40 points, none | 0.7, 7.0 |
| CPU an audit over the whole run, compiling and packing included, ms | 148 | 118 |

That was `run --fresh --rate 15 --writes 50 --seconds 90 --timeline 15 --warm-up 0 --stream 1`. The old cache was still filling, so its
figure would have gone on falling for a while. The largest peer's pack took 457 MiB of disk, beside a database of 873.

| `--peers 100 --facts 5e6 --nodes 3`: everything fits | fact cache alone | with packs |
|---|---|---|
| reading: samples in 14 s, and share of the node | 508; 24% | 329; 19% |
| live heap of a node, MiB | 166 | 87 |
| p50 in the first 15 s, and in the last, ms | 8,427; 55 | 10,452; 27 |

That was `run --rate 25 --writes 250 --seconds 75`, which overloads a cold JVM either way. **We aimed at severalfold here too, and got 1.5.**
Over a quarter of what is left is for keys that have been written: each write costs its next reader a `Get`. Applying the write to the cached
bucket would save that. We did not try sharing `Text` objects: building all the values is only 1.5 points, and a shared one is a cache miss.

## One peer of 49 million facts, from cold

`--peers 4 --facts 1e8 --nodes 2` gives a peer of 49.1 million facts, and 95 million in each process. We restarted both with `-Xmx1g`, their files
out of the page cache, and sent 10 audits a second on subjects never asked before, and 50 writes (4 cores with the driver; one run, just after cb8a24e).

| seconds | 0 to 45 | 45 to 120 | 120 to 150 |
|---|---|---|---|
| complete, refused, wrong | 355, 131, 0 | 729, 0, 0 | 328, 0, 0 |
| p50 in each 15 s, ms | 7,911 to 1,380 | 93 to 22 | 12 and 10 |

The last pack was ready after 115 s. **The processes peaked at 1.69 and 1.71 GiB.** The large peer took 30 bytes of disk a fact, and 47 with its pack.
The machine had memory to spare, so the files came to be all in the page cache; a 4 GiB machine would hold the packs (1.1 GiB) and little else.

## Limits

- A restart forgets the packs. Keeping them needs the keys written since, which the log could give.
- Facts in a pack are not compressed. By our count, the peer of `tools/measure-large-peer` with *both* indexes packed would take about 80 bytes a fact in all.
- Neighbouring keys are scattered, where a bucket kept 16 together. We did not measure parts numbered in order.
