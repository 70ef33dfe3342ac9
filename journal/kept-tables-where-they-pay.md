# Kept tables, where they pay

[At full size](full-size-with-twins.md), audits with kept tables held 200 a second within 2.5 s, and fresh ones 350. We suspected the disk.

## The setting

Six real nodes on twins shared four cores, on loopback. They had 100 peers and 8 million facts under the standard rules (seed 4417), and a first night left 67 to 143 MB of kept files on each.
`tools/bench run --deadline 10 --seconds 10 --writes 100` asked the `upstream` form. For *cold*, a script dropped the kept files from the page cache four times a second, which is harsher than at full size.
The workers' figures are the kernel's, for the threads that run queries and links. *Blocked* is their time in a wait for the disk, sampled every 3 ms. Every answer was checked, and none was wrong.
**Other work overloaded the machine,** so the same step's CPU varies by a fifth. Compare a build only with its own fresh runs. [The raw lines](results/kept-tables/) have every run.

## The causes

| for each audit, at 60 a second; three runs | fresh | kept, warm | kept, cold |
|---|---|---|---|
| p50, ms | 31; 28; 38 | 35; 46; 50 | **531; 4,705; 2,413** |
| workers' CPU, ms | 19; 21; 23 | **27; 26; 31** | 37; 55; 41 |
| blocked, ms | 0 | 0 | **21; 32; 32** |
| read from disk, MB | 0 | 0 | 4.2; 5.7; 4.9 |
| calls of `read` | 50 | 840 to 1,050 | 790 to 1,120 |
| frames | 38 to 40 | 29 to 30 | 35 to 46 |

1. **A worker waited for the disk,** and every query behind it did too. An audit's 3,000 records lay in about 900 blocks, since the night had written them in its own order. It read over ten times their bytes.
2. **To confirm a record costs about 2 µs more than to send it,** if its maker has it in a cache: the index, the file, SHA-256, and the maker's table of tokens. What pays for that is the visits that it spares. Those grow with the nodes, and the cost with the records.
   That fits the run at full size, where the median fell and the p99, which is the large audits, did not.

Writes were not a cause: their thread took 0.4 ms an audit. Nor were tokens: suppliers lacked 1.5% of them, mostly of records that had changed.

## What we built

- **An audit reads only what is in memory.** `KeptFolder.isInMemory` maps the block and asks the system, which takes 3 µs. It never touches the mapping, so [no signal](no-mappings.md) can come. It may look at 32 blocks, one more for each node, and one for each eight records that it finds.
- **What was cold or scattered is fetched, and kept again, together.** If the night has that record, the audit's is a copy under a neighbouring key. To move it would take the night's records one by one into files that are evicted first.
- **An audit has an allowance of records:** 64, and 32 for each node beyond 16. That is 12,352 among 400. It may go on only if the network is slow and the nodes are idle, by the test that already lets batches go directly. Portfolios have no bound.
- **Among a few nodes, the guesses of an audit that outgrows its allowance go only with visits that leave anyway.** `CostIT`'s audit of 5,219 parts took 5 to 7 frames in six rounds of seven without this rule, and takes 3 with it, as a first one does. The figures below are from before it.

| option | why not |
|---|---|
| Read on another thread, and let the audit wait or go on | It would still read 5 MB for each audit, and push the stores out of the page cache. Not built |
| `preadv2` with `RWF_NOWAIT` | It starts the read that it refuses, and not every file system has it. Not built |
| Time the reads, and stop when they are slow | The first slow one has already stopped the worker. Not built |
| A standing mapping of each file | 0.4 µs a look, but growing files must be mapped again, and unmapped under their readers. Not built |
| 256 records among a few nodes, and 128 blocks | Built first. It spared no frame there, and cost 4%, 10% and 23% more of the workers' CPU |
| No kept tables at all among a few busy nodes | A new JVM looks busy too, so `stats.confirmed` would come and go. Not built |

## Figures

| at 60 a second; three runs | fresh | kept, warm | kept, cold |
|---|---|---|---|
| p50, ms | 15; 18; 25 | 18; 20; 26 | 19; 14; 19 |
| workers' CPU, ms | 17.8; 19.7; 21.9 | 19.5; 20.2; 25.1 | 19.7; 16.4; 19.9 |
| blocked, ms; read from disk, MB | 0 | 0 | 0 |
| frames | 43; 45; 41 | 43; 44; 48 | 45; 44; 45 |

In a profile, kept tables' own code has about 3% of the workers' samples.

| complete each second, of 400 that are asked, cold | fresh | kept |
|---|---|---|
| before | 169 | **44** |
| now, in the order F K K F F K K F | 187; 237; 191; 232 | 156; 242; 210; 170 |
| their admitted audits that missed | 15; 0; 106; 0 | 8; 26; 34; 8 |

So the collapse is gone. The means still differ by 8%, which is within these runs' spread, and kept audits took 39 frames against 36. In three more pairs, kept went first on new subjects and served 13 to 35% fewer, but it warmed the caches for the other.
On this machine even fresh audits missed the promise on overload, so **these runs can't show that it is kept.**

`RelayBenchmark` has 400 nodes at 40 ms, and 200 audits a second, with seed 51733. It has no disk, and charges nothing for a kept record, so it shows only what the allowance gives up. That was 12,800 records in these runs.

| p50; p99, ms; frames | fresh | kept, before | kept, now |
|---|---|---|---|
| the second time | 319; 641; 838 | 58; 307; 390 | 59; 593; 464 |
| the third time | 317; 663; 838 | 58; 277; 391 | 59; 569; 405 |
| other subjects, whose loops are unknown | 323; 2,996; 1,185 | 303; 2,983; 1,108 | 306; 3,004; 1,121 |

## What stands in the way

- **A later night is no cheaper than a fresh one on loopback.** With warm JVMs and tokens, a portfolio of 47,000 parts took the workers 146 ms against 142, and the first such night 183. We changed nothing there.
  Finding records is 10% of all samples, SHA-256 at the origin 7%, and the wait for the maker's row of tokens 10%. The first and last are waits for memory. A stored token would save the second, but then an answer would rest on the file.
- A night still reads cold files on a worker, and audits at its origin wait meanwhile.
- Among a few idle nodes that are far apart, a large audit still spends about a third more CPU in order to save its rounds. We did not measure that on real nodes.
- Nothing here ran at full size, or on a disk that is slow in itself.

## What the gate lost

`CostIT`'s large kept form now allows three minutes and is primed, so the usual deadline is no longer counted. Its record rose from 3 frames to 5, and from 7,083 KiB to 7,873. An independent reading called that looser. B3130's case runs only in the long run.
