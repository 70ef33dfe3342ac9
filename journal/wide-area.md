# One second at 200 audits a second

## The problem

[Tickets](path-tickets.md) had been measured at 10 audits a second, on 8 nodes with 4 million facts. We did not know whether queries alone teach enough at a larger size, what each of the members' own practices costs, or why a walk over a loop took up to two round trips too many.

## The figures

`tools/wide-area` ran 400 peers on 20 nodes, on one idle machine with 32 cores, with default settings. It asked the `upstream` form 200 times a second, beside 1,000 writes, with round trips of 40 ms and packets of 1,500 bytes.
Each row is **one run**, on a seed that we had not tuned on, and each cell is about 4,000 audits. No answer was wrong or incomplete. Cells are p50 / p99 in ms. [The lines](results/wide-area) have more.

| | taught for | cold | learnt | new subjects | 10 ms of jitter, 0.5% loss |
|---|---|---|---|---|---|
| **6a6b28b4,** 20 million facts | | | | | |
| standard rules | 50 s | 2,223; 15% refused | 364 / 894 | 363 / 984 | 535 / 1,162; **4 refused** |
| a third add rules | 50 s | 1,438; 10% refused | 400 / 825 | 408 / 1,048 | 651 / 1,732; 15 refused |
| thousands of loops | 80 s | 878 / 10,416; 10 refused | 372 / **1,251** | 360 / **1,200** | 619 / **1,741** |
| **741f004e** | | | | | |
| thousands of loops, 20 million | 190 s | 1,690; 4% refused | 360 / **1,069** | 345 / 994 | 651; **49 refused,** and the rest 3,677 |
| standard rules, 200 million | 280 s | 56% refused | 283 / 660 | 301 / 679 | 580 / **1,348; 8 refused** |

- **Queries teach enough at 200 million facts.** By half minutes after the cold phase, p99 was 2,610, 1,395, 935, 802, 717 and 659 ms. So no sweep is back.
- **Thousands of loops are at the limit.** Their last half minutes of teaching had 1,007, 1,049, 952 and 943 ms.
- **Loss misses its goal, and is worse at the later commit.** [It was traced later](collapsed-pacing.md). Between the two came the booking of work, and the last two changes below.
- *Cold* is the first 20 s of full audits, on JVMs that had had 20 s of small ones, and stores that had just been loaded. An audit then took two to twelve times its usual CPU, so the cores were full. On idle nodes, the model of `RelayBenchmark` gives a cold p99 of 1.4 s.
- *New subjects* are the least popular ones. At 20 million facts the large products are few, so some of those had been asked before.

One thread had delayed all the packets. We expected over 100,000 a second, and gave it several before we tried.

## What each change gained

| change | gain |
|---|---|
| A round waits a moment for the origin's own checks, and the starts count as a round | The form on a loop of 40 peers: 5.5 round trips to 3.6. On Keelworks, nothing that the model could show, since a wide audit has those rounds anyway |
| On a fast network, only thin chains get hints | The braid is now twice as fast as at 534a749. This change was not timed alone |
| One cipher for each thread, and no list of checks for each report | Not timed. In a profile of 100 machines those were about 1% of a node, and all of paths 8%, of which 3% was learning |
| The mapper gets one turn in 33 at a busy worker | Before, one node that was never idle kept a loop from being learnt |
| Among over 16 nodes, a site calls directly only in its first two reports | With 0, 1, 3 and all reports direct, the model's mean wait was 336, 282, 266 and 254 ms, for 636, 928, 1,089 and 1,546 frames. On 100 real machines, all of them had gained nothing |
| On a slow network, a round leaves once its bundles average 4 KiB | In the model, 584 to 532 ms for 45,000 rows, for twice the frames; nothing with loss |

**The extra round trips** were two races. The call that follows a hint left before the origin's site had made its checks, which then waited for that round. And each started link reports a call to the next, which was visited if its own report came a moment later.

**Rejected.** A bit in each record that says it is a link would save a hash that no profile shows. More bytes of paths for each message changed nothing (786 and 777 ms). Less patience with stragglers cost 40 ms under loss.

## The members' own practices

Each was switched on alone, in the model, with 40 nodes, no cache, and the same 80 audits. CPU times varied by a fifth between equal runs, so the bytes allocated stand beside them.

| | mean wait in ms, direct / pulled | frames, pulled | tuples a row | µs a row | kB a row |
|---|---|---|---|---|---|
| none | 202 / 320 | 269 | 1.67 | 20 | 9.5 |
| routings | 201 / 320 | 271 | 1.67 | 21 | 9.3 |
| substitutes | 201 / 322 | 270 | 1.67 | 19 | 9.3 |
| later revisions, by recursion | 203 / 321 | 272 | 1.67 | 19 | 9.9 |
| more standards | 203 / 317 | 270 | 1.67 | 23 | 9.6 |
| concessions | 202 / 323 | 271 | 1.67 | 24 | 9.3 |
| **a certifier** | 217 / 374 | 330 | 1.86 | 23 | 10.3 |
| all | 217 / 372 | 326 | 1.86 | 24 | 10.2 |

The certifier is the whole cost, and one round trip of it can't be avoided. To call certifiers always directly saved 14 ms for 27% more frames, so we left it.

## The guards

12 nodes on 12 cores, 20 million facts, three alternating turns. Each is the median of the three, in ms, for 534a749 / 6a6b28b4.

| | first pass | fourth pass |
|---|---|---|
| audit | 22 / 61 | 18 / 26 |
| where-used | 484 / 792 | 248 / 255 |
| tainted; clean | 193 / 291; 208 / 286 | 217 / 214; 205 / 220 |
| common; only-in-one | 59 / 94; 45 / 77 | 42 / 47; 49 / 49 |
| counts | 71 / 94 | 38 / 45 |
| ring; braid | 32 / 44; 130 / 63 | 32 / 27; 107 / 49 |
| left-recursive | 97 / 124 | 78 / 75 |

In the fourth pass the ranges overlap, but for the braid. **The first pass is slower.** We suppose that is because audits no longer warm the tables' code, and the warm-up was only 30 s. The tables allocate a tenth more than they did, and their profile is flat.
**Small audits are slower** at a light load: 10.7 ms against 7.6, in one run. A pulled hop takes two messages. PostgreSQL was not run.

## The simulation

No seed had round trips long enough for direct calls, so `--far` is new. All 17 planted bugs of paths are found, the last at seed 1,336.

| | seeds | failed |
|---|---|---|
| 6a6b28b4, with every network taken for slow: `--paths`; with `--liar` | 3,191; 3,584 | [B440](bugs/B440-refusal-outlives-its-retry.md), and a called peer that was not named, which looks like what 590443da mends; none |
| 741f004e: `--paths`; with `--liar` | 3,272; 3,411 | seed 701103; none |
| 741f004e: `--far` | 5,448 | seed 701004 |

**Seed 701103 is [B474](bugs/B474-checked-version-lost-in-a-crash.md).** A node checked a link and crashed before it reported. The origin ignores the loss of a node that it has only checked. That peer was then written, and its first real call read the newer version.
The verdict names that version, but it is later than the one at the check. In seed 701004, the last `Finish` was still on a slow link when the simulation demanded that all be freed.
It had waited 400 ms for a packet to share, so the network had looked quiet. The simulation now lets frames that were sent by its limit arrive.

## The sixteen shapes

At d2eccc7f, fifteen of the designer's sixteen shapes on a loop of 40 peers are within their bounds; [the lines](results/wide-area/shapes-d2eccc7f.txt) have each.
The other, `where-used`, expects the assemblies of 40 members that have shared nothing with the asker. The form gives the part and the asker's own product, and says that it covers only the asker. To give more would be the leak that its new meaning mended.
