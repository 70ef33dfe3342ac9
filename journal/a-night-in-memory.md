# A night in memory

## The problem

[At full size](full-size-with-twins.md) the next night took 264 s, and nine in ten took 117. The last two origins had about 8.5 million parts each, and read 7 and 17 GB from disk.

## The setting

`NightBenchmark` asks the real form `portfolio` of 400 engines on one thread, with computed facts. On that run's seed, members 380 and 394 have 8.48 and 8.75 million parts, so these are the very two.
The origin divides a heap of 2 GiB as a node does. It counts what is paged, and what is read of the kept files. It also counts what would miss a system's cache of 256 or 512 MB, with no reading ahead.

```sh
tools/test-java -Xmx5g -Dseed=38261 org.peerlog.datalog.engine.NightBenchmark 394 2
```

It has no sync, no audits and no system calls. The machine was overloaded, so trust its counts and not its times. Every run's rows had the digest of the old build's; they were not compared with a plain search.
The counts for each table came from a patch to `Pages` that was not kept. [The raw lines](results/a-night-in-memory.txt) have them.

## The cause

[We had thought](paged-tables.md) that a walk uses its arrays in order, but for the hash table. It does not: each of 400 nodes has its own queue, so all the parts of a level or two are used at random.
And pages leave once the node's requests hold 384 MB. So 700 MB were used at random in half that room.

| member 394, a first night's walk | size, MB | read; written | now: size | read; written |
|---|---|---|---|---|
| the parts' names | 219 | 3,503; 212 | 151 | 110; 93 |
| where each lies | 65 | 922; 63 | 32 | 8; 8 |
| their hash table | 128 | 1,465; 1,445 | 64, and a log of 32 | 23; 32 |
| evidence | 66 | 352; 417 | a log of 98 | 0; 98 |
| the hashes of rows sent | 66 | 112; 153 | a log of 98 | 0; 98 |
| callees | 33 | 54; 74 | a log of 49 | 0; 49 |
| lines | 90 | 0; 90 | a log of 90 | 0; 90 |
| flags | 33 | 0; 0 | 33 | 0; 0 |

The right half is with other requests holding 64 MB, and the left with none. The hash table was paged in about half of the old runs, if memory was short at the moment that it grew.

## What each change gave

| the walk's pages, read and written, MB | alone | others hold 64 MB |
|---|---|---|
| before, in five walks | 4,800 to 6,400; 1,100 to 2,500 | not run |
| **Narrower sets:** no tag of 0, and places and slots of four bytes | 37 to 100; 236 to 287 | not run |
| and pages stay under 15/32 of the memory, not a half | 259 to 311; 422 to 476 | 2,361; 977 |
| **and logs** for what is written and seldom read, which leave first | 28 to 30; 375 | 142; 473 |

The second is a cost. We keep it since a node at the half tells other work that memory is short: suppliers then give a quarter of the credit, and audits guess nothing. That gain is tested, and not measured.
Making the rows reads about 460 MB and writes 300, against 510 and 180 before. So a night now moves 1.2 GB, where the tables have 650 MB at the walk's end and 150 more after it. That is under three times what does not fit. The aim was twice.

| a later night's kept files, of 1,032 MB | read, MB | past a cache of 256; 512 MB | with 5% of the records changed |
|---|---|---|---|
| calls in the order of their coming | 7,643 | 3,858; 1,454 | 8,092, and 4,574; 1,722 |
| **each node's calls sorted in batches** (`KeptOrder`) | 3,152 | 1,839; 1,220 | 4,092, and 2,568; 1,411 |
| always the earliest in the files, for each node | 2,149 | 1,437; 1,161 | 4,323, and 3,361; 2,181 |
| and the node with the earliest first | 2,806 | 1,790; 1,329 | not run |

The third wins only until records change. A changed record lies at the files' end, so all below it waits, and is then read out of order. The losers were trials of a few lines, and were not committed.

## On other graphs, and on real nodes

Each is one run of each build, side by side. The last two seeds were not tuned on, and other requests held 48 MB there.

| a later night, MB; before, and now | pages read | pages written | kept files read | past a cache of 256 | of 512 |
|---|---|---|---|---|---|
| member 394; 8.75 million parts | 6,551; 493 | 2,466; 679 | 7,686; 3,215 | 9,071; 1,856 | 3,528; 1,258 |
| member 380; 8.48 million | 6,075; 485 | 2,340; 656 | 8,266; 3,406 | 9,779; 2,151 | 4,008; 1,286 |
| seed 9157, member 391; 6.5 million | 852; 356 | 549; 459 | 5,386; 2,284 | 2,977; 1,114 | 1,004; 810 |
| seed 6203, member 388; 6.1 million | 569; 285 | 459; 412 | 4,806; 2,176 | 2,244; 993 | 896; 747 |

On real nodes of one core, an origin with a heap of 512 MiB had 2.3 million parts from one supplier, a quarter of whose lines named a part at random. That is a little past what fits. These are all the bytes of its system calls, in one run each.

| 0.4.0; now | read, GB | written | the origin's CPU, s | wait, s |
|---|---|---|---|---|
| a first night | 11.1; 3.4 | 0.45; 0.43 | 20.9; 15.6 | 39; 30 |
| the next | 10.5; 5.7 | 3.0; 0.17 | 17.7; 11.2 | 18; 12 |

Every query uses these sets. In `EngineBenchmark`, three times in turn, the form `upstream` took 6.33, 5.47 and 5.30 ms before, and 5.84, 5.31 and 5.22 now. A plain audit took 4.34, 4.33 and 4.39, and now 4.44, 4.36 and 4.51: about 2% more.

## What we got wrong, and did not do

- **Smaller tables made one query end with `limit`.** A table may lie in one piece, where it can't be paged, if it alone is small enough. More now were, and a recall's many tables filled 20 MiB. What the account already holds now counts too.
- **Sixteen open pages for logs** were too many for a budget of 1 MiB. Each log now has one.
- **A larger share of the heap** was not tried. With one core the collector's old generation has 1.3 GB, and the caches, the tokens and the kept index may take 0.9 of that.

## What stands in the way

- **The origin's CPU:** 22 to 30 s for the walk and 5 to 6 for the rows, against a limit of 3.5. Paging was about 5 s of that here, with no system calls. Nothing here measures the night at full size.
- **The kept files** take 118 bytes a part, and must be read once. That is now most of the disk's work.
- **Past about 9 million parts for each 2 GiB** the names no longer fit beside their table, and a part that is met again is a read at random. The real nodes show that. The next step would be to number each maker's parts together.
- **A dossier of several rows,** as a maker's own rules give, reads the hash of its first. That applies the log, so such a walk gains less from it. It was not measured.
