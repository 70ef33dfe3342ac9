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

**A trie can't find a suffix.** An import also matches `DOOR` with a stored `doors/DOOR`. Each index therefore remembers which punctuation its keys have had (`LeadMarks`), and is read whole only if it has a slash.
That is not saved, since a node that was taken back to 0.3.0 would leave it stale. So the first import after a start reads the keys once. A stored index of names with a slash would mend both, at the price of a format.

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

## The CPU of a small write

The benchmark's writes, 500 a second, on two nodes with 19 million facts. A share is of both nodes' CPU, in the profile before the change.

| change | share before | after |
|---|---|---|
| Cursors move only when they must, their first 16 skips are point reads, and a survey says whether a relation has facts | the gate: 28% | 21% of a smaller whole |
| The order to forget is kept in memory; each flush had read it from RocksDB | 5.8% | none |
| The sum of the facts trusts a difference, as it does for parts | 5.2% | none |
| A write's lookups call for no hash index | 3.9% | none |
| Which tables have their standard columns is worked out once for a program | 0.8% | none |

The first two took a write from 3.8 ms to 2.6. The fourth was a cost that the first had added: point reads counted as misses.
With all five, two clusters were run side by side on the same four cores, 300 writes a second each, on another seed. In three runs after a warm-up, a write took 4.2, 4.3 and 4.0 ms before, and 3.0, 3.1 and 2.9 after.
That is 0.72 times, and the goal of 0.8 ms is **missed**. No quiet machine was free, and a load of 140 inflates both.

What is left is flat. Three syncs take a sixth, the rest of RocksDB a fifth, four socket writes with their wake-ups a sixth, HTTP an eighth, and the checks an eighth.
The next steps would each gain 3 to 5%: reply without waking the judging thread, keep one iterator for a search, and ask for the disk's free space less often. Only fewer syncs and frames would gain much, and each of those carries a promise.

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

A first sync still holds other writes while its parts are saved; [loads](loads.md#other-writers) says why.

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

Keying RocksDB by part would have deleted these files, but a lookup there takes 4 µs or more, against 1.2. A stored dossier depends on the day, the rules and `outside`, and deletes nothing. Neither was built.
