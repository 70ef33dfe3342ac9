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
One table of 18 MB on disk had 727 MB of keys and an index of 998 MB, half of it in the top level, which RocksDB pins. Uploads alone took a node to 24 GiB resident.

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
