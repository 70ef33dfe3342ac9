# What a small write costs

The commit log, the convoys and the commit delay that this entry describes [have since been removed](#why-it-was-removed).

## The problem

The main job runs beside 1,000 writes a second, each of a fact or two, spread over 400 peers on 12 nodes. They took 1.6 cores, against
PostgreSQL's 0.4 without a replica. Group commit did nothing, since one peer writes only 2.5 times a second.

The profile (0d514df, kernel included) is flat. Of a node's CPU, the two syncs took 20%, the rest of RocksDB 8%, the rest of the replication
threads 17%, the links 22% and HTTP 23%. A write wakes a thread 17 times. A node sees one every 12 ms, so each step starts with cold caches:
`{"version":7}` cost about 30 µs to print. So no single step was worth tuning, and the only way was to take each once for several writes.

## The sync alone

A C loop that writes 200 bytes and syncs them every 2 ms, on this machine's ext4, which has no journal:

| | CPU, µs | wall, µs |
|---|---|---|
| append, `fdatasync` (as RocksDB does) | 257 | 955 |
| **overwrite zeros, `fdatasync`** | 199 | 764 |
| the same, with `O_DIRECT` | 189 | 773 |
| `O_DIRECT` and `O_DSYNC` | 174 | 713 |

We had expected preallocation to save most of it. It saves a fifth: the cost is in talking to the disk and sleeping. Direct I/O is not on every file
system, and gains too little.

## What we built (1f2a9da)

**A commit log for the node.** A few facts are synced in one shared, zero-filled file, and then applied to the copy's RocksDB without a sync or
even a system call. Rules and large writes sync RocksDB as before, which covers all that came earlier. When a segment of 1 MiB is full, the
stores that used it sync, and it goes. A store that has stopped just keeps its segments.

We had feared that copies could then no longer be moved, lost or rebuilt alone. They can, by a *lease*: a random number in the copy's folder,
new at each start and each rebuild, which its commits carry. Matching on versions and epochs would not do, since a copy that lost a fork would replay the losing
entry on top of the winner's checkpoint. What remains is that after a crash, a folder without the commit log is an old disk.

**Convoys.** The copies that have a small write take their turns on one thread: each stages its entries, the first syncs for all, and their
frames leave as one bundle. The replica's node and the confirmations then travel the same way. The protocol is unchanged but for `stage`,
a hint that lets nothing out. A copy with long work leaves the convoy.

**A commit delay,** since at 83 writes a second nothing groups by itself. PostgreSQL's `commit_delay` is the same idea. A fixed delay would
throttle any client that awaits each reply to 40 writes a second. So a write waits only if its owner was not answered just now, another write came
lately, and recent waits were joined in their *second* half, which such clients never do.

## Figures

`tools/bench run --rate 0 --warm-up 80 --warm-up-rate 0 --seconds 30`, 400 peers and 2 million facts on 12 fresh nodes, held with the driver
to 4 cores of a busy machine. Microseconds of CPU for a write, at both nodes, by thread. One run each, back to back.

| | replication | HTTP | links | sum | wakings |
|---|---|---|---|---|---|
| before (0d514df) | 972 | 588 | 427 | 1,987 | 17.8 |
| commit log, delay of 1 ms (749f82e) | 903 | 493 | 410 | 1,806 | 16.3 |
| **25 ms, as shipped** | 591 | 492 | 260 | **1,343** | 7.1 |
| 50 ms | 486 | 454 | 192 | 1,132 | 4.8 |

The HTTP column also has three small things: no web-socket handler, no lookup of SHA-256 for each token, and no JSON tree for the reply.

By hand we killed both nodes of 40 peers four times under such writes, twice wiping one disk too. A kill loses RocksDB's buffer,
so recent writes were in the commit log alone. All 17,693 that had been acknowledged were at both copies.

**That is a third less, and we wanted several times less.** The commit log is worth little without the delay. We stopped at 25 ms because every such write pays
about two thirds of the delay in latency; we did not measure that apart from the noise. What is left is for each write and can't be shared: an HTTP request
through Vert.x, and five or so RocksDB inserts at each copy, all from cold caches. Next we would keep the newest entries in memory, in front of
RocksDB, and apply them by the hundred; and match routes without regular expressions, which is about a seventh of the HTTP column.
A node that hosts one or two peers gains only the cheaper sync.

## Why it was removed

All of that served a benchmark with 33 peers to a process. A member's node has two copies, and the commit log was a third log that could be damaged. The rule, set
beforehand, was to remove it unless it gained over 5% with two copies to a node. It went in b828846, with about 950 lines.

We compared f03994f, which has it, with 4334e79. Two nodes held two peers, and they and the clients shared 3 cores of a busy machine. Each write added one fact over HTTP, each writer awaited
its reply, and the writers were divided between the peers. Every run had a fresh cluster, and the two builds took turns. Each figure is one measurement.

| | with the commit log | RocksDB's log alone |
|---|---|---|
| one writer: median wait, ms | 1.06, 1.04, 0.78 | 1.15, 1.07, 1.13 |
| 4 writers who pause at random, 40 writes a second in all: mean wait, ms | 6.2, 5.8, 4.0 | 2.1, 2.1, 2.2 |
| the same: p99, ms | 29, 30, 30 | 3.4, 3.6, 4.6 |
| 8 writers: thousands of writes a second | 5.1, 4.0 | 4.8, 4.6 |
| 64 writers, after 23 s of lighter load: the same | 28.3, 25.7, 24.9 | 19.2, 21.1, 19.7 |
| 64 writers, from a cold start, over 28 s | 21.4, 21.1 | 19.9, 20.1 |
| 64 writers, after those 28 s | 18.9, 21.5, 25.9, 21.4 | 24.4, 21.8, 16.4, 20.2 |

**At a member's ordinary rate the commit log did harm.** Its delay more than doubled the mean wait, and made the p99 seven times as long.

**When the node is saturated it did gain, by more than the 5%:** about 6% in the two longer series, which is within their noise, and 31% in the short one, which is not. We do not know why the series
differ. A lone writer who never pauses also waited less, by 3% in the closest pair of runs and by 31% in the widest. The sync alone, above, predicts a gain of that kind, since overwriting zeros is cheaper than appending. The two commits
also differ in other ways, such as the checks on sizes, and these runs do not tell those apart.

So the rule's letter is not met at saturation, and the figures were taken after the removal. We left it out all the same. The main job has 2.5 writes a second to a peer, a node still takes 20,000,
and a large load comes as CSV, which never used the commit log.

## The side files

Later fixes gave each write three small files: a note of the last place reached, the time at which it was served, and once a second a new `metadata` with that place, by create, sync, rename and sync.
They took 23% of a write's CPU. Now the two files stay open, and the note is synced in place, which is safe since its 20 bytes lie in one sector.
The metadata still gets the place once a minute, and when a reconciliation ends. So damage to the note, together with a log that loses its end, can go unseen for a minute's writes, where it was a second's.

| 100 peers on 3 nodes, 250 writes a second, a busy machine; one profile of 5,000 writes each | before | after |
|---|---|---|
| replacing `metadata`, or syncing the note, ms a write | 0.66 | 0.11 |
| all the files' calls together | 0.82 | 0.20 |
| all CPU | 3.5 | 2.9 |

Mapping the two files would save their last system calls, but a failing disk would then kill the process with a signal.

## Fewer wake-ups

The aim was 0.8 ms of CPU for a write. A profile showed 20 wake-ups for each: the syncs sleep six or seven times, and each of the four frames woke a link thread at both ends and a replication thread.

Two builds ran side by side, each with six peers on two nodes, on four cores of a busy machine. The same six clients wrote one fact to each in turn. CPU is that of all threads but the JIT's, in microseconds for a write.

| | run 1 | 2 | 3 | 4 | 5 | wake-ups | median wait |
|---|---|---|---|---|---|---|---|
| before (183ffd45) | 1,404 | 1,314 | 2,266 | 1,288 | 1,672 | 19 to 22 | 3.2 ms |
| after | 1,145 | 1,066 | 1,863 | 1,061 | 1,239 | 14 to 16 | 2.9 ms |

**That is 18% less, and the aim is missed.** The changes were timed together. Their own shares are from the two profiles.

| change | share of a write that it saves |
|---|---|
| `Confirm`, `Show`, `Shown` and short lists of readers are handled on the links' thread | about 12% |
| `reached/PEER` stays open | 1.5% |
| The change feed keeps a sum of its last events' sizes, where it read all 512 again | 2% |

The first had been rejected, since those steps write small files, and a hung disk would stop every link. But the query workers had [the same problem](worker-threads.md#a-busy-node-must-still-answer-pings), and their standby thread solves it.

On 100 machines at 200 audits a second, the replication threads took 3.7% of the CPU. Three more changes aim at that profile, and this test does not show them. They have not been timed.

| change | share of all CPU that it aims at |
|---|---|
| A copy's own readers are saved in the entry's atomic write, and not in one of their own | 0.3% |
| A full list of kept versions first drops queries that have gone unnamed for a minute, and only then works out fair shares | 0.4% |
| A copy that waits only to sync its note is woken once, and not at each of ten ticks | 0.3% |

So kept versions still cost something while nothing fails. Not saving them at all would make every retry incomplete at a busy peer whose two copies had restarted.

What is left is flat: RocksDB's write with its sync 29%, HTTP 20%, sockets and TLS 22%, and the two remaining hand-offs 10%. Filling RocksDB's log with zeros beforehand might save 5%, but `LogCheck` tells damage from a power cut by where a log ends, so it was not tried.
