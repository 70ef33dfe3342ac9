# One change feed, and hash index files that survive a restart

## The problem

A lookup in RocksDB costs 4 to 20 µs, and an audit makes several for each row of its answer. So three things stood before it:
[hash tables of busy indexes](packs.md), a [cache of buckets, and a cache of scans](fact-cache.md). They had four faults.

- Each learned of writes in its own way: by a Bloom filter, by invalidation with tickets, and by a list of recent keys. Each way had its own
  argument for being exact. The engine's memory of subgoals needed a fourth, and watches a fifth.
- They were lost at a restart. A node of 95 million facts took two minutes to build its tables again.
- They took a third of the heap, which the engine now wants.
- When the data was much larger than memory, a table's directory did not fit on the heap, and the table was never built.

## The design

**Nothing is invalidated.** Whoever keeps something that was read also keeps the version that it was read at, and asks the copy's
`ChangeFeed` whether the key has been written between that version and the reader's. The feed is a hash table from a key's 32-bit
fingerprint to the last version that wrote it. A writer tells the feed and nobody else.

The feed's memory is bounded, so it must forget. It then raises a *floor*: a version up to which any key may have been written. Our first
feed (1b1352c) had one floor, so a bulk load into any relation would have made the files of all the others useless. Now the top six bits of a
fingerprint come from the relation, and each of those 64 groups has its own floor.

**A `HashIndex` is a file** with some whole indexes at one version, in which all the facts of one leading value lie together. It is mapped
into memory as far as a budget allows, and read with system calls beyond that. The snapshot keeps the last record that it read, so a rule that
reads four relations by one part pays for one lookup.

**A file is trusted only through the database.** Its description, with a random id, is saved in RocksDB by a write that follows the versions which
the file has. A database that has lost those versions has lost the description too. Every bin has a checksum that depends on that id and on the bin's
number, and it is checked at every read. So the file needs no header and no sync. After a restart the feed is filled from the log, from the file's
version on; if the log no longer reaches that far, the file is deleted.

**One `ScanCache` serves the rest:** keys written since the file was built, keys with very many facts, whole relations, and indexes that are
seldom read. An entry holds a page of facts with their last 256 versions of history. If it is out of date and would be dear to read again, it is
merged with the feed's last 512 events. That also mends an old limit, that one busy key's whole history was read again after each write.

## The rivals

The machine was busy throughout (a load average of 30 on 32 cores), and the same run could differ by 40%. "Before" is a2dfa57. The other rivals can be run at
a6d5fe6, with `-Dpeerlog.store.rival=cache` or `unmapped`.

`StoreBenchmark -Dcopies=64 -Dfacts=50000`, µs of CPU for each random lookup. One run each, side by side, on a draft of that commit:

| | the first million after a load | later | the first million after a restart |
|---|---|---|---|
| RocksDB alone, with 576 MiB of blocks | 4.6 to 7.8 | 4.1 to 4.7 | |
| before (the store of d52ef33): tables on the heap | 4.0 | 0.60 | 2.1 |
| **mapped files** | 4.8 | 0.59 | 0.63 |
| files read with system calls (`-DmemoryMiB=8`) | 11 | 1.9 | 1.3 |

We did not tune RocksDB again. [Its best setting](storage-layout.md#loading) gained 1.8 times, and the gap is seven.

`EngineBenchmark` with 20 million facts and `-Dcache=0`, so that every subgoal reads the store. These are ms of CPU an audit, in the last three of six rounds:

| before, two runs | **mapped files**, two runs | files read with system calls | no files, and 1.5 GiB of `ScanCache` |
|---|---|---|---|
| 19 to 22; 14 to 15 | 14 to 18; 14 to 19 | 20 to 24 | 19 to 22 |

The last is flattered, since every round asks the same audits. It would also start empty after a restart, and fill the heap.

Times were too noisy to compare the guards, so we took the store's share of the engine's samples in async-profiler, which noise affects less:

| | counts | tainted | where-used | ring |
|---|---|---|---|---|
| before | 21% | 18% | 28% | 25% |
| now | 13% | 16% | 17% | 16% |

**What we gave up.** The old engine named thirty keys ahead, so that their cache misses overlapped. That was worth a tenth of its time (8.8 ms an audit against 9.8).
The new engine remembers subgoals between queries, so it reads the store far less, and does not look ahead.

**Wrong guess:** that bins of 192 bytes would cost no more than small ones, since checksums are cheap. They made an audit 11 ms against 10, and bins are now
64 bytes, unless that would make the directory too large.

## After a restart

Three nodes with 100 peers and 5 million facts, on three cores, were restarted and at once sent 40 audits and 250 writes a second for 12 s. These are CPU seconds of
the three, from their start until the audits had ended; one run each, with the old engine and without `peerlog train`.

| | reading | building tables | filling the feed | the JIT compiler | all |
|---|---|---|---|---|---|
| before | 15.1 | 6.8 | | 23 | 91 |
| now | 7.3 | 0 | 0.5 | 24 | 82 |

So the store's part of a restart fell by two thirds. **But this cluster was not clearly quicker to recover:** in runs of 40 s, both took 20 to 30 s. At this size the
wait is for the JIT compiler. The gain is for large peers, below, where the build took minutes.

## Data ten times the memory

One copy had 55 million facts: 1.8 GiB in RocksDB, and 1.0 GiB in its hash index file. With `-Xmx96m` and a `store.memory` of 64 MiB, the process had 240 to 330 MiB resident.
We did not limit its memory with a control group. We dropped its files from the page cache four times a second, so nearly every read went to the disk. One thread
read four relations for each of a series of random parts, and checked the counts.

| | parts a second | KB read for each | µs of CPU for each |
|---|---|---|---|
| RocksDB alone | 2,000 | 21 | 275 |
| before: the build failed again and again, for lack of heap | 1,800 to 3,000 | 21 to 64 | 165 to 710 |
| **now**, after 65 s, of which the build took 43 | 10,100 to 11,100 | 4.8 | 37 |
| now, in the first 5 s after a restart | 11,000 | 8.6 | 40 |
| now, with the file in the page cache | 580,000 | 0 | 1.8 |

That is one disk read for a part, so a worker gets through an audit of a thousand parts in about 0.1 s. Reads of one worker do not overlap.

**What failed.** At first the small relations came due before the large one, and got a file of their own, so a part cost two reads (5,400 a second).
`IndexPolicy` now groups indexes that miss about equally often, whatever their sizes.

### Whole nodes with a tenth of the memory

That test had one thread and no real limit. So we ran the main job on three machines, each with 10.2 GiB of data and 1,000 MiB of memory. [The storage guide](results/features.md#data-ten-times-the-memory)
has the set-up and the figures. We found four costs.

**1. Read-ahead.** A fault in a mapped file reads the disk's whole read-ahead around it, and these disks were set to 8 MiB. We tried `madvise(MADV_RANDOM)` on the mapping
("Tell the kernel that hash index files are read at random"). Each row is one run for each build, of the same audits, just after a restart and beside 1,000 writes a second. The first row had a heap of 400 MiB.

| memory; read-ahead | complete without the hint | with it | MiB a second that a node read, without; with |
|---|---|---|---|
| 1,000 MiB; 8 MiB | 6 of 620 in 30 s | 276 of 1,040 in 50 s | 870 to 1,160; 70 to 120 |
| 1,000 MiB; 128 KiB | 790 of 2,247 | 803 | 100 to 160; 80 to 90 |
| 12 GiB, with an empty page cache; 8 MiB | 2,080 of 2,990, and all after 40 s | 1,188, and 74% after 40 s | 90 to 120; 70 to 110 |

**Wrong guess:** that the hint would cost nothing. Where the files fit in memory, read-ahead is what brings them back after a reboot. Nor does the hint make 8 MiB safe: with 70 MiB of page cache left,
the compiler's threads still read about 1 MiB for each fault, presumably in the JVM's own code, and a later run completed only 158 of 381. At Linux's default it gains nothing. So we removed it, and the guide says to keep that default.
To give the hint only when the files exceed the machine's memory would suit both cases, and was not tried.

**2. Reads do not overlap.** An audit of about 3,000 rows made about 3,000 reads, and three workers have three in flight. At 20 audits a second without writes, the nodes refused 17% while half of their cores were idle or waiting.
With 12 workers they refused none, and p50 fell from 1,178 ms to 292. The old engine named keys ahead, and this is where doing so again should pay. The link thread also waits for the disk,
when it [runs a worker's turn](worker-threads.md): at 5 audits a second it made a quarter of one node's reads. In the runs at 128 KiB no node was suspected; in one at 8 MiB there were seven suspicions.

**3. Work that no audit asked for.** With 1,000 writes a second and no audits, each node made 2,000 reads a second, mostly on the link thread. We take those for [walks](verified-paths.md), which at 200 a second
need hours for so many keys. After each start, the check of the tables reads all 7 GiB through the page cache, in a minute or two.

**4. Files are built again.** Each node rebuilt 20 to 30 of its 267 hash index files in a minute, and in one profile that took 16% of a machine. The likely cause is that 267 change feeds share about 15 MiB.
A real node has two copies, so this cost comes from our set-up.

**Doubts.** The small heap also shrinks the cache of expansions, so the comparison is not of the disk alone. The files were first built under a `store.memory` of 1 GiB, so their directories were larger than a small node
would choose. The host at times took a quarter of a machine's CPU. With all the memory, p99 was 1.8 s even at 5 audits a second, and 0.5 s without writes. Writes had a p99 of 1.4 s or more in every run but the only one with
a warm-up, where it was 78 ms, so we suspect the driver's first connections. We therefore have no highest rate within 1 s for either side.

## The creep in resident memory

[The 30-minute soak](results/one-machine/first-engine.md#thirty-minutes) had a flat heap, while resident memory rose for 19 minutes and then went on rising slowly. We repeated it at a6d5fe6 with six
times its writes for each node (`--peers 100 --facts 5e6 --nodes 3`, `--rate 20 --writes 1500`), and had each node log RocksDB's own counts and glibc's `mallinfo2`. One node, in MiB:

| second | 34 | 94 | 184 | 334 | 605 | 905 |
|---|---|---|---|---|---|---|
| resident, files aside | 1,335 | 1,357 | 1,399 | 1,420 | 1,441 | 1,458 |
| write buffers | 8 | 43 | 88 | 87 | 86 | 86 |
| block cache | 71 | 76 | 78 | 85 | 84 | 85 |
| all that `malloc` has handed out | 161 | 200 | 248 | 257 | 258 | 259 |
| free, but kept by `malloc` | 69 | 45 | 35 | 45 | 65 | 78 |

There are two causes, and neither is a leak.

1. **The write buffers fill their budget,** and the block cache its own. At the soak's rate of writes and with its budget, the buffers would take 18 minutes, which matches the bend in its curve.
2. **glibc keeps what RocksDB frees.** Small write buffers are freed one at a time, between blocks that stay, so the free memory is in holes that `malloc` does not give back.

For the second, the launcher now has the JVM call `malloc_trim` every 30 s (`-XX:TrimNativeHeapInterval`).
**Wrong guess:** that this would end the creep, as five trims by hand had suggested. In a second such run the three nodes went from 1,399, 1,394 and 1,396 MiB at second 300 to 1,423, 1,418 and 1,433 at
second 840. That is 30 MiB lower than without, but still about 3 MiB a minute against 4, at 1,000 writes a second for each node. One node was level for its last four minutes, and the others were not.
So the creep is explained, and we have not seen it stop. Fewer `malloc` arenas (`MALLOC_ARENA_MAX`), or another allocator, is the next thing to try.

The launcher has since limited the arenas to the cores, and set glibc's thresholds. At 69696fc we watched two nodes with four peers and a heap of 256 MiB, touched in advance, take about 950 writes of four new facts a second, with no queries.
This is the first node's anonymous resident memory, in MiB. The second's was within 8 MiB of it at these times.

| writes, in millions | 0.1 | 0.4 | 0.8 | 1.0 | 1.2 | 1.4 | 2.05 |
|---|---|---|---|---|---|---|---|
| one core and one arena | 388 | 403 | 412 | 412 | 412 | 412 | 412 |
| two cores and eight arenas | 393 | 405 | 419 | 418 | 419 | | |

The earlier creep would have added 62 and 20 MiB after the first 0.8 million. These nodes are smaller than the earlier ones, and each row is one run.

## Tests

We planted ten bugs. Eight were caught at once, among them an empty feed after a restart, a checksum without the bin's number or the file's id, an ignored floor, and keys with one hash taken
for the same. One was harmless. The last, moving an old version's page backwards in time, was missed, and `SmallWritesTest` gained a case that catches it.

## Limits

- A mapped page that the disk can't give reaches Java as an `InternalError`, which the JVM may deliver late. We catch it and read RocksDB instead, and it was caught in all 20 of our tries under busy readers.
  If one came later still, it could fail a query or the node. It could not give a wrong fact, since the checksum would fail.
- The mapping budget goes to the files that are opened first, and not to the busiest.
- A file is built anew as a whole. On a node with few copies that is after about 300,000 written keys; where 67 copies share a heap of 1 GiB, after 10,000.
