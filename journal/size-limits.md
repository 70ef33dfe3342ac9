# Limits on sizes

## The problem

[Budgets](budgets.md) charged each copy of a value to a request, by hand, and each review found a copy that nobody paid for. These were the next five.
We tried each again at f03994f, on real nodes with heaps of 512 MiB.

| attack | at f03994f | now tested by |
|---|---|---|
| A parameter of 9 MB, used 64 times | Not reproduced. Our eight forms of the query were answered, or ended with `limit` | `SizeLimitsIT` |
| One report of 33 MB, for a query that does not exist | The node ran out of heap | `SizeLimitsIT` |
| A fact of 6 MB, added and removed 37 times | The primary ran out of heap, and the replica had 1.8 GiB resident | `SizeLimitsIT`, `LargeFactsIT` |
| Queries with `as_of` over 90 large programs | Not reproduced, with programs of 4.6 MB | `AnswerStreamTest`, `EvaluatorTest` |
| Askers' names of 7 MB | Forty calls wrote 267 MiB to the disclosure log | `SizeLimitsIT` |

## Limits in place of charges

| option | why, or why not |
|---|---|
| Go on charging each copy | It was built, and is in f03994f. A missed copy is as large as the value, and it needed special code for long texts in tables, frames, answers and functions |
| Limits as settings | A node would have to take what another node's settings allow |
| **Fixed limits, checked where a thing enters a node or a rule makes one** | A copy that nobody pays for is at most 32 KiB. Nobody needs more for a bill of materials |

The second was not built. The limits are in `SizeLimits`. With them, the special handling of long texts was deleted, and one `RowBuffer` replaced four ways to keep rows.
So sorted and CSV answers now spill too. The price is that a text is copied for each row that has it, so a long note joined with very many parts ends with `limit`.

## Frames

Each sender used to have its own quota of 19% of the heap, so six of them could fill it. There is now one `FrameQuota` for frames that have come in part, wait to be handled or wait to be sent.
A node may hold no more than is still free, as in a switch's shared buffer. That rule was [rejected for requests](budgets.md#memory-one-budget), because it takes nothing back. It suits frames, which drain by themselves.

Once the fuzzer played a member, its frames made audits wait behind them, and wrote 56 MB to a log in a minute. So a worker takes each node's frames in turn (`FrameIntake`), and
each class may log only so many lines a minute (`LogRateLimit`).

## What the fuzzer still found

With all of that in place, three runs of `tools/abuse` of 90 to 120 s all failed. Two killed a node, and in one a node had 8 GiB resident. Each node had two cores of its own.

### A fact is a key

A large fact is stored as a RocksDB key, and a block of 4 KiB holds one key of 8 KiB. Each block has a key in its table's index, which can't be shortened if its neighbour starts alike.
One table of 18 MB on disk had 727 MB of keys and an index of 998 MB, half of it in the top level, which RocksDB pins. In a run aimed at it, one node passed 12 GiB resident.

**Wrong guess:** that putting index blocks in the block cache, in partitions, had bounded them. It does for short keys, which is what its test used.

| option | why, or why not |
|---|---|
| Larger blocks for all facts | Every lookup would read them |
| A digest in place of a long text, and the text kept once | The best on disk. But texts would need collecting when their facts go, and 64 short columns still make a long key |
| A digest in place of a key's tail | It changes the order of events, on which every scan and merge depends |
| **A column family for keys of over 256 bytes, with blocks of 256 KiB and small tables** | No order or encoding changes. A `Cursor` merges the two families, and only for an index that has a long key |

Only the last was built. What was then left was memory that glibc keeps: it learns to serve buffers of up to 32 MiB from its arenas, and has an arena for nearly every thread.
The launcher now fixes the first at 1 MiB, and allows one arena for each core. We did not measure these two apart.

| `--only program,csv,write,download,longest-facts`, 120 s | the largest node's peak resident memory |
|---|---|
| before (with `bindings` and `member-bindings` in place of `longest-facts`) | over 10 GiB |
| with the column family | 1,601 MiB |
| and with glibc's settings | 896 MiB |

### A flood of sites

A heap dump had 48,000 open sites, and 460,000 closed ones that still waited in the run queue. There were four faults.

1. A site that had lost its memory stayed in the queue, where no account paid for it. The queue now sweeps them out.
2. An idle site takes 4 KiB, and was charged 2.
3. The flood's time went on opening sites, which was charged to nobody, so its asker never became heavy. And sites that were queued before an asker became heavy kept their places.
4. Once memory was full, each new site displaced an older one. Each is dozens of small objects that live just long enough to be promoted, so one node spent 38 s of a run of 100 s in the collector's pauses.
   An asker that holds much of a node that is short of memory now opens no new site there. That was already the rule for its new queries at their origin.

**Wrong guess:** that charging each site 16 KiB would mend the fourth. It left 25 s of pauses, since the sites were fewer but came and went as fast.

## What holds up a well-behaved client

The goal is that it gets no 429, and that its p99 is within 300 ms of its own when alone, which is about 30 ms. **That is missed.** The hostile member alone met it in one run of 50 s, with a p99 of 108 ms.
The default run has it and four tokens of two other members at once. We found the causes below with a CPU profiler, the collector's log, and a temporary thread that sampled any step of a worker or an event loop that took over 50 ms.

| cause | what we did |
|---|---|
| Netty runs tasks for up to a second before it looks at its sockets, and a long answer always had another. The HTTP loop stalled for up to 1.2 s | A long answer sends one part in each round of the loop |
| In a flood of connections the client once lost a new one, we think for the same reason, before its request was read | The HTTP loops look at their sockets every few milliseconds |
| Unmapping a spilled answer took up to 280 ms, on a loop or a worker | It has a thread of its own |
| An old program was parsed on the HTTP loop. The conformance check found this, as verdicts two seconds late | A query with `as_of` for its origin is read like a long one |
| A flood of frames was decrypted at full speed, only to be dropped with its link | A node that holds much of the quota is read slowly. Lists of tokens are read off the link's thread |
| An honest node's frames had 1 ms in each round, however long the rounds were (from reading the code) | They may take as long as the last round did, until they have cost 100 ms |
| A flood of sites passed for everyone's backlog until its asker became heavy (inferred from when the refusals came) | Behind 512 small sites, each new one costs its asker 1 ms at once |

Each line is one run of 100 to 150 s, and such runs differ by a factor of about 1.5, so only the large steps mean anything.

| code | seed | audits that failed or were refused | p99 (ms) |
|---|---|---|---|
| before, with the older admission control | 1 | over 50 | 31,452 |
| new admission, closed sites swept out | 1 | 6 | 952 |
| no new sites for a large holder | 1 | 2 | 948 |
| long answers yield, and the thread for unmapping (with two flags for the collector) | 1 | 0 | 608 |
| slow reading of floods, and longer turns for frames | 1 | 4 | 742 |
| the flood of sites, lists of tokens, and pacing by usage | 1, 2 | 0, 0 | 652, 948 |
| the HTTP loops, and pacing by memory held | 1, 2 | 0, 1 | 512, 578 |

The long runs are in [the document on fuzzing](results/fuzzing.md#large-and-costly-requests).

### What failed

- **Pacing.** While memory was short and modest queries were about, a heavy token's sites got a fifth of the time even on an idle worker, so as to make less garbage. The first form ("Pace heavy tokens while memory is short and others are about")
  gave the client waits of over 2 s, probably because the collector's pauses made it look heavy too. The second ("Pace only the tokens that hold much of the memory") did not. But it still missed the bound,
  and could slow an honest large query five times, so we removed it.
- **Charging the heavy lane for a turn that another lane gave.** `LoadTest` then served 91 of 100 modest audits beside a flood on seed 9, where it needs 95 and had served 96. Charging no lane gave 87. Both were taken back, except for a single turn that is long enough to make its asker heavy.
- **Flags for the collector.** Regions of 4 MiB gave fewer seconds of pauses but twice the full collections. A larger reserve, with no unloading of classes, made no clear difference. We kept neither.

### Still open

- In the run of 30 minutes the busiest node spent a fifth of its time in pauses, 293 of them over 100 ms. Attackers keep a 512 MiB heap nearly full and use all idle time, and an audit crosses between nodes many times, waiting at each.
- Admission's `LinkDelay` includes the time that a frame waits inside a stalled node, and multiplies it by ten. We suspect that for most of the remaining refusals, and have not shown it.
- The shares of the heap for requests, frames and caches add up to about all of it. No run filled them all at once.
- A hostile node that names many origins is not slowed by anything that is counted for each asker.
