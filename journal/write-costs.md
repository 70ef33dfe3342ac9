# A write costs what it changes

## The problem

In 0.3.0 some small writes read the whole peer. At 10 million parts, removing one line of a bill took 6 s, a mistyped revocation a minute, and an import of 51 parts 45 s. Five of the benchmark's writes a second filled a core.
Profiles on 20 nodes put all of the 38% that an audit with its writes had gained on two things: the gate, and [the witnesses](witnesses.md#carried-notes).

Unless it says otherwise, each figure here is from one run on a machine with a load of 40 to 100 on 32 cores. Trust the ratios.

## Finding similar names

All three scans looked for another spelling of a name, or for a slip of the hand.

| option | outcome |
|---|---|
| Hashes of all skeletons, in memory | Prototyped. It scans again after each write to `part`, and on each collision: 44% of one run. It serves one of the three cases |
| A stored index of spelling keys | Planned, and not built. Slips need a key for each character of a name. It would also need a disk format, a migration, a way to get it from a partner of 0.3.0, and time in each load |
| **Seek through the indexes that exist** | Chosen. Nothing new is stored |

An index keeps the texts of one length in byte order, so it is a trie. `NearPrefixes` says whether a prefix can begin a similar name, and `PrefixSearch` seeks past each one that can't. The old comparison still decides about what is found.
So the search only has to miss nothing, which `PrefixSearchTest` checks against a comparison with every name. Its cost grows with the number of different lengths, and with the logarithm of the size.

| median in ms, with `part` of | 20,000, 0.3.0 | 10 million, 0.3.0 | 20,000 | 10 million |
|---|---|---|---|---|
| remove a line, so that a sub-assembly is unused | 37 | 33,000 | 17 | 19 |
| revoke an unknown number | 280 | 42,000 | 20 | 61 |
| import 51 parts | 274 | 48,000 | 31 | 28; but 13,000 for the first after a start |

The first search for slips let any character change. Among numbered parts that read four times as many facts at 30 times the size. A change of digits alone is no slip, and is now passed over.

**A trie can't find a suffix.** An import also matches `DOOR` with a stored `doors/DOOR`. Each index therefore remembers whether its keys have had a slash (`LeadSlashes`), and is read whole only if so.
At first that was not saved, since a node that was taken back to 0.3.0 would leave it stale. So the first import after a start read every key.

| option | outcome |
|---|---|
| Read the keys in the background after each start | Not built: 13 s of a core, just when a node is short of it |
| A record of its own, with the version that it speaks of | Not built: one more key in every write |
| **The ids of the indexes with no slash follow the progress record** | Chosen. 0.3.0 ignores them, and its first write drops them |

At 4.3 million parts, the first `peerlog import --dry-run` after a start took 14.3 and 11.8 s before, and 2.0 and 2.1 s after. A later one takes 1.9 to 2.4 s in both, which is the command's own start.
A store that 0.3.0 or a rebuild has filled is still read once. So is every import at a peer that has a slash; only a stored index of such names would mend that.

## Every route, at both sizes

29 requests were timed at both peers. Two more scans turned up, in reading the code and in the counts:

- **A section that replaces one bill** read all lines, since its reply said how many were stored. The guard needs only to know that under a tenth would go, so the count now stops there, and the reply leaves it out.
- **A dry run** read all lines to find unknown suppliers. It now seeks from one supplier to the next.

The others were then within twice, but for `GET /relations` (54 and 450 ms), whose counts are capped, and the two above. `WriteCostTest` counts the facts that 34 kinds of write read, at two sizes.

Some writes still follow the size of one table:

| write | reads |
|---|---|
| a site certificate, a row of `outside` or `standard`, new rules | every revocation, since any part may depend on it: 46 facts for each |
| any section that replaces rows, at a peer that has imported documents | the record of those documents |
| a coming line for an assembly that is not in use | the coming lines |

## A write of thousands of facts

On 100 machines, one `POST /facts` of 0.1% of a large peer filled its core for up to 100 s. We blamed the search for like names, which proved to be a quarter of it.
Over half was the cursors. After 16 lookups each went over to seeks, and a seek reads an index block and a data block of every sorted file, past the block cache. A lookup reads one bin of the hash index, or the one file whose filter passes it.
With the files in memory that cost 5 to 9 s, so it had not shown. A machine of 4 GiB has room for few of them.

- **Rows that lie far apart are looked up.** After 256 lookups, one page tries whether the rows have become dense.
- **An assembly that had a bill needs no search.** Its twin is refused only if that is newly in use, and then the write itself names the twin.

`bench sync` changed about 42,000 facts at two peers with 47 million, most of them at one. The builds took turns, each on newly started nodes, at a load of 50 to 90.

| | before | lookups alone | both |
|---|---|---|---|
| files dropped from the page cache four times a second: CPU to judge the write, s | 15.0, 14.4, 13.0 | 6.2 | 3.4, 3.5, 3.0 |
| the same: seconds in all | 39, 30, 31 | 14 | 14, 9, 13 |
| files read beforehand: CPU to judge it; seconds in all | 9.4; 13 | | 1.1; 3.2 |

The first run before had no restart. What is left is one disk read for each key and check.
**Two searches still grow with the peer.** Each new assembly that nothing uses is sought among all parts, and each changed certificate among all revocations. Their pages grow, so thousands of them cost up to one scan of that table.

## The CPU of a small write

The benchmark's writes, 500 a second, on two nodes with 19 million facts. A share is of both nodes' CPU, in the profile before the change.

| change | share before | after |
|---|---|---|
| Cursors move only when they must, their first skips are point reads, and a survey says whether a relation has facts | the gate: 28% | 21% of a smaller whole |
| The order to forget is kept in memory; each flush had read it from RocksDB | 5.8% | none |
| The sum of the facts trusts a difference, as it does for parts | 5.2% | none |
| A write's lookups call for no hash index | 3.9% | none |
| Which tables have their standard columns is worked out once for a program | 0.8% | none |

The first two took a write from 3.8 ms to 2.6. The fourth was a cost that the first had added: point reads counted as misses.
With all five, two clusters were run side by side on the same four cores, 300 writes a second each, on another seed. In three runs after a warm-up, a write took 4.2, 4.3 and 4.0 ms before, and 3.0, 3.1 and 2.9 after.
That is 0.72 times, and the goal of 0.8 ms is **missed**. No quiet machine was free, and a load of 140 inflates both.

What is left is flat. Three syncs take a sixth, the rest of RocksDB a fifth, four socket writes with their wake-ups a sixth, HTTP an eighth, and the checks an eighth.
The next steps would each gain 3 to 5%: reply without waking the judging thread, keep one iterator for a search, and ask for the disk's free space less often. Only fewer syncs and frames would gain much, and each of those carries a promise.

A last profile, of 170 writes a second to 66 peers on two busy nodes, agreed, and we changed nothing. A write took 2.9 ms. RocksDB's two synced writes were 15% of it and the notes' syncs 7%; judging it 15%; sockets and their loop 16%; reading and answering the request 11%; and probes 4%.

## A write beside audits

In the comparison with Neo4j, 1,000 writes a second take 3.3 of 12 cores alone, and about a third of all CPU beside saturating audits. A profile of that showed costs that writes alone do not have.
Each share is from one profile, of a write's CPU (W) or of all CPU beside audits (A).

| change | share that it aims at |
|---|---|
| The versions that a write keeps for queries go in one record, and not a key and a tombstone for each | 2% of A in writes of their own, and about 1% in the entries' |
| Their fair shares are worked out without streams or boxing | up to 1% of A |
| The change feed's filter has a second word, without the keys of loads. Those had passed it, and so each cached record of a small peer walked the slots | 4.1% of A on two nodes. On twelve, 1.4% is left |
| The file `served` is synced only once writes pause, since the next entry saves that time | 2% of W at 6 writes a second to a peer |
| A disk with 4 GiB to spare is asked for its free space every 2 s, and not three times for each write | 1.9% of W |
| A cached bucket is brought up to date from the last 16 versions | the gate's reads fell from 4.2 to 1.9% of W |
| The gate makes no report for a reply that has none, and asks a program about its columns once | 2% of W |
| The thread that judges a write takes the copy's turn too, and the reply does not go back through it | two wake-ups; timed below |

The builds took turns on 12 cores of a quiet machine, with 400 peers, 4 million facts and a new seed. That machine's speed drifts by a quarter, so a control ran on 12 other cores each time. It had all the changes but the last.
CPU leaves out the JIT, which was still at work after 55 s of warm-up. No answer was wrong.

| three turns | before (a1bec9e2) | its control | after | its control |
|---|---|---|---|---|
| a write alone, ms | 3.51, 3.28, 3.16 | 3.37, 3.15, 2.87 | 3.06, 3.50, 2.92 | 3.27, 3.63, 3.04 |
| its context switches | 33.4, 33.5, 32.8 | 32.1, 32.5, 32.5 | 29.4, 27.9, 30.0 | 31.7, 32.3, 32.5 |
| saturated forms a second, beside the writes | 201, 284, 257 | 203, 320, 299 | 234, 286, 346 | 229, 295, 334 |
| their µs for a row, with the writes | 14.4, 11.2, 11.7 | 14.0, 9.9, 10.3 | 12.6, 11.1, 9.2 | 13.0, 11.1, 9.7 |

Against the control, a write costs 0.90 times what it did, of which the last change is about half. A row costs 0.89 times. The raw ranges overlap, so only those ratios show a gain.
**The goal of 0.8 ms is missed by nearly four times.** A node here sees a write every 12 ms, so every step runs from cold caches, and each of its 29 sleeps costs about 50 µs. About 11 of those are in syncs, which sleep three times each on this file system.

**Against a82eeb51, an audit with its writes still costs 1.35 times as much,** so the goal of 1.0 is missed. The two took turns on a quiet machine, each with its own driver and standard rules: 8 nodes, 40 peers, 1.6 million facts, and 64 forms and 160 writes a second.
Without the JIT, a82eeb51 took 19.8, 19.5 and 18.6 ms, and this build 26.6, 23.3 and 26.4. Both answered the same 1,302 audits rightly, none from kept tables.
The warm-up was only 45 s, where the first figure of 1.38 had six minutes and 20 nodes, so the two can't be compared. We did not profile this run. The gate, the witnesses, probes and the replica's third sync all came after a82eeb51.

**Going back to 0.3.0.** It can't read the new records of kept versions, and would let a retry read a later version. So the saved list of losses always has two more, of every reader and dated at the end of time.
0.3.0 dates those at its start, and this release leaves them out. A retry that spans such a return can be incomplete, but not wrong.

| rejected | why |
|---|---|
| Append those changes to one key, by RocksDB's merge | Written, and dropped before it ran: that operator copies the whole value for each operand |
| Let a partner's readers wait for the next entry, which saves two of RocksDB's writes | A killed process and the partner's lost disk would then lose a kept version unnoticed. Now that takes a power cut |
| Sync the store's `note` less than once a second, or only at the primary | It is 1 to 2% of A. But it is what shows a log that has lost its end after a power cut |
| Acknowledge after one round trip | Either copy may serve alone, so each must know that the other shows the write |
| Judge a write in the copy's mailbox | A costly check would hold up every other write, and the partner's frames |
| One log for all of a node's copies | [Built and removed](small-writes.md#why-it-was-removed): a real node has two copies |

## A sync is judged once

A small write beside a sync made it stale, and it began again while such writes were held.

| option | outcome |
|---|---|
| Record the keys that were read, and not the relations | Not built. A search reads ranges, which cover most of a small table of revocations |
| Keep the comparison, and repeat all checks | The checks are over half of the time |
| **Keep the merge, and each check that said nothing and read none of the changed relations** | Chosen |

The attempt guesses what has changed from the store's refusal, but nothing rests on that guess. Its `Basis` has a second part, at the older version, with every relation that the kept work read. The store checks both.

| `tools/measure-sync`, a million lines, one run each | before | after |
|---|---|---|
| first sync: seconds; the primary's CPU | 24.6; 21.4 | 24.1; 17.0 |
| three nights, seconds | 11.1, 9.0, 7.9 | 10.6, 8.2, 6.2 |
| their CPU | 8.7, 6.6, 4.8 | 7.8, 4.5, 3.7 |
| the longest small write in each, ms | 1,950, 1,318, 1,080 | 120, 95, 66 |

An earlier run, at a third of that load, had 48, 43 and 43 ms. The goals of 9 s and 4 s are **missed**. A third of the one core goes to the JIT, and no step of the rest has over a sixth.
These figures include a smaller change: a cursor's page now doubles only if a sixteenth of it was used, so that a sparse merge seeks.

Three small changes followed. A night no longer reads the stored bills again to see that a given assembly has one, repeated lines are found without decoding rows, and sorted keys are fetched ahead. Together they aimed at a tenth of a night's CPU.

| the same tool on a quiet machine, three turns | before (a1bec9e2) | after |
|---|---|---|
| first sync, s | 23.7, 19.4, 20.7 | 17.6, 20.3, 18.9 |
| its longest small write, s | 8.9, 6.3, 6.6 | 6.6, 7.8, 7.6 |
| the second and third nights, s | 6.9 to 7.6 | 6.1 to 7.4 |
| the longest small write in any night, ms | 44 | 90 |

That gain is within the noise, and all of 9 s, 4 s and a first sync's 100 ms are **missed**. The command is untrained here, and takes nearly 3 s of a night before the node has a row.

A first sync still holds other writes while its parts are saved; [loads](loads.md#other-writers) says why.
We also thought of giving the parts a version far ahead, so that small writes could take the numbers below it. But a revocation in between would make the load stale after its parts were saved, and versions would jump. Not built.

## Hash index files

**Built once.** On 400 machines each large copy's file was built three times, and slow hubs were still at it ten minutes after their load. We guessed that the lull of 10 s ended while the next file was being checked. That was one cause of three:

1. An upload that is being read or checked now counts as a load, at the replica too.
2. The gate's own lookups counted as misses, and called for a file in mid-load.
3. So did probes, between two loads. A large file now waits while its copy is loading, for 30 minutes at most, and then takes every index that lacks one.

With the benchmark's loader and 23 million facts, each copy of over 40 MiB then got one file. A file that is built ahead is also given up when a load spoils it.
One file for each index would never be rebuilt for another relation's sake, but a part's facts would take several probes for ever. Not built.

**Reads overlap.** A visit names its keys before it reads them, and `ReadAhead` announces the bins that are not in memory. Random lookups in groups of 32, in a file of 419 MiB:

| µs for a lookup | without: CPU; wait | with |
|---|---|---|
| dropped from the page cache, four runs each | 29 to 33; 74 to 89 | 6.9 to 8.5; 9 to 10 |
| in the page cache | 2.6; 2.6 | 3.0; 3.0 |

A whole miss was then measured on two nodes with 19 million facts, with a cache of 1 MiB and subjects never asked before. Its CPU was 6.1 and 5.6 µs with the files in memory, and 7.9 and 8.0 µs while they were dropped from the page cache four times a second.
That meets the goal of 11 µs, but we did not count how many probes reached the disk. In that load, each of the four copies built one file.

Keying RocksDB by part would have deleted these files, but a lookup there takes 4 µs or more, against 1.2. A stored dossier depends on the day, the rules and `outside`, and deletes nothing. Neither was built.

## What the fixes for lost writes and false passes added

Builds of 55954b78 and 7c108c5d took three turns on a quiet host: 400 peers and 5 million facts on 12 nodes and 12 cores, under the standard rules, after 90 s of warm-up (seed 61001). No answer was wrong.

| | 55954b78 | 7c108c5d |
|---|---|---|
| CPU for a write, at 1,000 a second with no audits, ms | 3.1 / 2.9 / 3.0 | 4.3 / 4.5 / 4.3 |
| CPU for a row of the form, with no writes, µs | 6.6 / 7.1 / 6.8 | 7.7 / 6.9 / 7.5 |
| 150 forms a second beside those writes: p50, ms | 15 / 16 / 15 | 53 / 36 / 19 |
| their p99, ms | 142 / 124 / 143 | 350 / 380 / 161 |

One profile of each, on a busy machine, had 11,700 samples against 14,500. The gate took 1,100 more, of which `BillHistory` had 450 and `LostTailCheck` 150, mostly in lookups.
The sync of [the primary's note](bugs/B3223-a-power-cut-and-a-lost-replicas-folder.md) took 500 more, and five wake-ups. The witnesses' thread took 24 µs more for a write. No one step is a tenth of a write, so nothing was changed.
At full size a peer is written 2.5 times a second, so this is about 1.3 of 460 cores. On 12 cores it is the same 1.3.

## Former sellers and derived lines

After the fixes of B3880 to B3890, a write of 1,000 facts allocates 15,540 KiB in `CostIT`, where 13,932 were recorded, and the record was raised. We did not find which of those fixes takes it.
