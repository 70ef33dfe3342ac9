# What a part costs at the origin

## The problem

After [dossiers](dossiers.md) and [pulled walks](pulled-walks.md), the `upstream` form still cost over twice what the plain query did, and nearly all the difference was at the origin. The profile was flat, so only whole steps could go.
A dossier was joined to its part, projected, kept in a set so that it could not come twice, and numbered again by the form. Judging it made a dozen objects, and its row was copied three times on the way to the JSON.

Our estimate of the floor is 0.2 µs a part: two waits for memory, reading 100 bytes and writing 100. The origin took about 1.6 µs in the loop below, and now takes about 1.0.

## Each change's own gain

`EngineBenchmark`'s loop was extended by the form, the answer's buffer and the JSON: 12 engines on one thread, 400 peers, 4 million facts, the standard rules, no paths, and 200 audits of 2,587 parts on average.
The machine was busy, and times varied by a third. So CPU is from a profile, with the sites' work, which did not change, as 100. Each line is one run. A digest of all rows was equal in every build.

| build | walk | rows | repeats | dossiers | judging | output | the origin | kB an audit, sites too |
|---|---|---|---|---|---|---|---|---|
| before | 21 | 10 | 10 | 42 | 34 | 17 | 134 | 6,152 |
| rows go to the JSON in blocks | 22 | 10 | 9 | 44 | 33 | 13 | 133 | 5,679 |
| parts that pass alike are judged once; one pass over the bills | 22 | 10 | 10 | 41 | 14 | 13 | 110 | 4,816 |
| a walk's rows are written once, and not indexed | 21 | 7 | 8 | 41 | 15 | 13 | 105 | 4,456 |
| numbers in pages, and zero counts in bits | 21 | 7 | 8 | 41 | 16 | 12 | 105 | 4,303 |
| a known pack is not unpacked | 21 | 8 | 8 | 32 | 16 | 12 | 97 | 4,312 |
| the form numbers the subgoals, and takes answers by number | 23 | 4 | 4 | 21 | 15 | 12 | 81 | 3,722 |
| the plain query, before | 24 | 6 | 8 | | | 12 | 50 | 2,566 |
| the plain query, after | 28 | 5 | 7 | | | 9 | 49 | 2,240 |

**The plain query allocates less, and is no faster.** Pages saved memory and no time. On real nodes `CostIT`'s large form went from 46,233 KiB to 39,649, and its large audit from 23,073 to 20,318.

Three real nodes with 1.5 GB heaps then held a tree of 500,000 parts, to which nothing was tuned. Each run is a new cluster, the builds took turns, and all answers were equal. Figures are seconds of CPU without the JIT compilers.

| | before | after |
|---|---|---|
| `upstream`, median of eight repeats | 1.41, 1.34, 1.51 | 0.77, 0.83, 1.22 |
| the plain query, the same | 0.53 | 0.52, 0.51, 0.56 |
| `upstream`, first asking on cold nodes | 9.4, 8.4, 9.2 | 8.8, 9.3, 10.5 |

The last run after shared its cores with the unit tests. One more run, meant for the new build, gave 1.35. It is left out because the old build's cluster had not been stopped, and so very likely answered.
**The form now costs 1.5 to 1.6 times the plain query, against 2.7, and the target of 1.3 is missed.** A first asking gained nothing that shows.

## Counting a dossier once

| option | |
|---|---|
| Keep every row, but index it only when a row comes by tables or in another attempt | Built, and what plain queries do. It gained less than we expected, since the row is still hashed and copied |
| The form uses the walk's set | Rejected by argument. That set may spill, is replaced when a peer moves, and is freed at the verdict, when the form begins to judge |
| The walk uses the form's set, and nothing drops repeats | A prototype, to find the ceiling: 79. It is wrong after any fault. We had guessed that sharing numbers would gain 2% of all CPU, and nearly did not try; with the rest it gained 8% |
| **The same, with a secret hash of each part's first dossier** | Built: 81. An equal hash is a repeat, and any other dossier is an ordinary row, and so a conflict. A maker that found a collision would only withhold its second dossier |

Rows that were given by number still have to be found again if the walk is given up. The form's set now also has subgoals that are no parts, so a failed maker's parts are listed from the bills' lines, not from the set.

Once a subgoal's number stands for its row, one subgoal must not have two numbers. A varint with a needless zero byte gave it a second, which had been harmless. Such an entry is now refused.

## Judging

A second, faster judge would have been a second copy of the rules. Instead the first part of each *likeness* is judged in full, and if it passes, later ones copy its row. `Judgement.likeness` must therefore cover all that a pass depends on.
A test judges 3,000 nearly good dossiers together and alone. Findings still take the slow way, and so does all of `expiring`.

Small answers were already finished on the query's thread. The limit was not raised, since a list of findings is nearly as slow as it was.

## A second pass

On eight real nodes with writes, the origin's work on rows was by then only about an eighth of all CPU. The same loop was used, with one plan for all audits, and with `LocalWalk`'s work as 100. Three runs of one build gave 220, 227 and 231. Every other figure is one run, and all digests were equal.

| | walk | rows | repeats | dossiers | judging | output | the origin | kB an audit, sites too |
|---|---|---|---|---|---|---|---|---|
| `upstream`, before | 63 | 11 | 11 | 62 | 42 | 34 | 226 | 3,229 |
| after | 54 | 10 | 8 | 59 | 37 | 26 | 196 | 2,470 |
| the plain query, before | 58 | 14 | 13 | | | 21 | 105 | 2,179 |
| after | 55 | 12 | 15 | | | 17 | 99 | 1,965 |
| `expiring`, before | 65 | 11 | 12 | 92 | 95 | 20 | 297 | 4,144 |
| after | 52 | 11 | 8 | 86 | 35 | 18 | 211 | 2,436 |
| `quantities`, before | 59 | 39 | 48 | 117 | 164 | 21 | 450 | 5,791 |
| after | 52 | 11 | 6 | 74 | 87 | 21 | 252 | 2,390 |

Each change shows in its own column:

- **Walk:** entries are parsed once and in their frame, and a peer is routed once.
- **Dossiers and judging:** a row of evidence is one long, and `expiring` judges alike parts once. `quantities` takes dossiers by number, and sorts by a few bytes of each name.
- **Output:** one loop writes texts and dates.

**We had guessed that tight loops over bytes would take `upstream` to a third, and they gained 13%.** What is left is three lookups a part, and a dozen steps of 20 to 40 ns. The JVM's default inlining changed nothing (232).
To go further, a dossier's lines would have to stand for its calls, which the engine can't know. [Frames and bytes](frames-and-bytes.md) mattered more.

## A million parts

Six real nodes with 2 GiB heaps shared four cores, on a graph that is not Keelworks. Every answer was checked.

| | seconds | CPU seconds of all nodes |
|---|---|---|
| `upstream`, 100,000 parts, three warm runs | 0.2 | 0.4 |
| a million, nine tenths never asked before | 4.0 | 13 |
| a million, three warm runs | 1.4, 1.1, 1.2 | 3.7, 2.9, 2.8 |
| the same under the profiler | 2.2 | 5.3 |
| the plain query, first and then warm | 2.7; 1.7, 1.2 | 6.5; 2.6, 2.3 |

With nodes in use being killed, three audits were exact after 3 to 6 attempts, and moved 87 to 99 MB against 83. They took 44, 25 and 11 s, on cold JVMs and a machine with five times more work than cores.
