# A site's misses, and its records under writes

## The problem

On 12 one-core nodes the `upstream` form cost 11 µs of CPU a row, against a target of 2.4. Writes took 30% of its rate. On 100 machines with 2 billion facts, a fifth to a third of probes missed the cache,
and misses took 21% of the nodes' CPU, at 33 µs each. This follows [what a site costs for each query and peer](site-cost.md).

**A miss now costs 40% less. With hits, a site costs a seventh less, and the target is not met.**

## How we measured

The machine was shared, at a load of 50 to 260, and one build's CPU time moved by a third. So most figures are profile samples, for each 100 samples of code that had not changed. Each is one run.

- **Hits:** 6 real nodes on 4 cores, 200 peers, 5 million facts, 50 forms and 170 writes a second. The unit is the origin's handling of rows, which was 7.7% of all CPU.
- **Misses:** 4 real nodes, 16 peers, 3 million facts, 100 small forms a second. `query.cache = 64KiB` made nearly every probe miss, and `store.memory = 32MiB` left most of the index files unmapped.
- **In one process:** real engines and stores, 400 peers, a million facts, no cache. The unit is all else that the process did.

The benchmark checked every answer of the real nodes, and none was wrong. In one process, each build gave the same digest of rows.

## The real path beside the prototype's

With hits, all of a site's work was 29% of the nodes' CPU. So a site that cost nothing would have gained 1.4 times. There was no one stage to remove.

| stage | share of all CPU | in the prototype |
|---|---|---|
| making records | 5.0%, over half of it in the database | the same |
| confirming a record's lookups | 3.0% | fewer lookups, under simpler rules |
| fetching and copying records | 2.8% | read in place |
| queueing and passing on calls | 2.6% | the same, with arrays for maps |
| opening peers | 1.9% | one reference |
| disclosures | 1.2%, and 0.9% on their own thread | a counter |
| confirming exports before a report | 0.9% | none |
| paths, tables, reading visits, reports | the rest | no paths or tables |

## What writes do to readers

Little. With the changes below, the form cost 11.0 µs a row with writes, and 6.7 without. Of the difference, about a tenth was in readers. The rest was the writes' own threads, frames, HTTP and compiling.

- Confirming a record costs the same once writes have stopped, since its version stays old. Opening a snapshot does too.
- Making records rose from 19 to 75, and reading the database within that from 11 to 50. A written key is newer than the index file, so each copy reads it from RocksDB, whose code and blocks are cold. That comes to about 250 µs for each write.

## What each change gave

| change | measured | before | after |
|---|---|---|---|
| **One question confirms a record.** Most lookups are led by the subgoal's own value, so the change feed answers for a value in all relations. Such a lookup takes one byte of the record, and not four | hits | 39 | 17, 18 |
| A group fetches its whole records and their filter words together. Copying a record | hits | 20 | 11, 12 |
| The fetching itself, which takes over some of those waits | hits | 16 | 23, 24 |
| A program's holders are found only when it is replaced | hits | 8 | 2, 2 |
| The newest epoch is kept beside the skip list | hits | 12 | 3, 4 |
| Fewer steps in a miss: one decoding of the binding, answers and packs written in place, and no call of a rule that only passes a call on | one process | 125 | 98, 101 |
| **Plans are compiled** to `Instruction`s, of one or two objects for a step | one process | 101 | 89 |
| **Short lists have a filter** (`IndexSurvey`). Each line of a bill had read the index file to find that its supplier is not in `outside` | one process | 108 | 109 |
| The same, where the file is not mapped: ms in reading bins | misses | 1,530 | 670 |
| All of them: µs for a miss | misses | 14.7 | 8.8 |

The filter gains nothing where a process has 400 copies and all files are mapped: each copy's filter is as cold as its file was.

An index file's smallest bin went from 64 bytes to 192. Directory and checksums fell from 22% of a file to 8.5%, so files are a seventh smaller. On 100 machines,
43% of the CPU for reading those files went to the disk itself, since they just outgrew the page cache.

## A visit

12 real nodes on 4 cores, with 24 peers, served 150 small forms a second. Each had 274 rows, took 48 frames, and cost 11.3 ms, of which the JIT was still 15%.
Counting two frames as a visit, **the site's work is about 95 µs a visit,** with its 11 rows. Both ends, with sockets and TLS, take about 285. The target of 80 is not met.

## Wrong guesses

- That compiling plans would halve a miss. A part takes 66 steps in about 20 calls, and dispatch was a small part of them. What is left is flat: frames, answers, packs, and decoding facts.
- That writes spoil readers. They mostly compete with them.
- That a benchmark in one process shows a miss. Ours had an empty `outside`, which hid every lookup that the filter now answers.

## Not built

- **Written keys from the index file and the feed's events.** It could gain 3% with hits, and under 1% on 100 machines. The feed would have to keep each key's earlier writes, at a cost to every write.
- **Mapping whole index files.** It could gain about 2% of the CPU on 100 machines. But those disks read 8 MiB ahead for each fault, which [has stalled nodes](read-path.md) whose files outgrow memory.
- **Generating bytecode.** We estimate a third of a miss, for a class to each program and more work for a JIT that is already a tenth of a new node.
- **One disclosure log for a node,** and one counter in place of confirming each peer's exports. About 1% each.
