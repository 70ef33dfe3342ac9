# B370: with pulled walks, some simulated overloads end worse

- Status: mended
- Promises: P49, P52
- Tests: LoadTest

## How it showed

Ten cases of `LoadTest` failed once walks were pulled, with admission unchanged. The model is chaotic, so each of those rows was run on new seeds, from 9201 on, at 53df1758 and with pulled walks. The seeds were chosen before any was run, and each ran once.

| row | seeds | met its bound at 53df1758 | with pulled walks |
|---|---|---|---|
| a burst that needs 4 s, on 12 nodes | 8 | 5; 99.6% served | 5; 99.7% |
| one that needs 6.7 s, on 400 | 6 | 5; 95.6% served | 4; 95.6% |
| fifty tokens beside a flood, on 400 | 6 | 5; 94.7% served | 5; 98.0% |
| after a restart of 400 | 6 | 6 | 6 |
| 3×, on 12 and on 400 nodes with loss | 4 each | 8 | 8 |
| **10×, on 400 nodes with loss** | 4 | 3; seed 9201 missed 11 | 3; **seed 9201 missed 222** of 6,762 |
| **a full link, at 3× and 10×** | 6 each | 12; goodput 90 to 130 | **4; 72 to 110** |
| **a hundred huge audits at slow nodes** | 8 | 3 | **1** |

So the first five rows had failed by chance, and the last three are worse. On seed 114, four of 1,000 audits are also refused later than 15 s after a restart.

## Cause

One cause was found. An origin sent its calls directly, at four times the frames, while the mean load of the nodes was low. Among hundreds of nodes that mean hides a full hub.

The rest is not traced. The simulation sets a link's capacity from the frames that the engine sends at a light load, so the two columns do not have the same links.

## Fix

Among more than 16 nodes, an attempt is pulled if admission has lately seen a backlog. At 10× on 400 nodes with loss, seed 116, goodput rose from 149 to 182 a second. The table includes that.

| tried | result |
|---|---|
| Pulling at any sign of load among 12 nodes too | With a full link, goodput on seeds 117 and 118 fell from between 79 and 89 to between 73 and 84. |
| `Pace` backing 85% of the time, in place of 70% | The burst of 4 s was served whole on seeds 115 and 116, but one that needs 20 s missed 91 on seed 116. |

[Booking](../booking.md) kept the 10× runs within the bound on misses, taken together, and had some of each surge answered. It did not help the full link.

## Test

The tests of `LoadTest` that are marked `B370` keep their bounds and seeds, and are expected to fail. The full link's other bounds, and that no audit of a surge ends with `deadline`, are held by unmarked tests.
The rows that had failed by chance are judged as rates, over their earlier seeds and the new ones.
A review found that less strict, since the thresholds were set after the runs. So every earlier bound also stands for its earlier seed, as an expected failure where it is missed.

## Booking

[Booking](../booking.md) mends it, and all of those tests are real checks again, as rates over new seeds. A full link now carries 87 to 106 audits a second of the 100 that its frames at a light load would allow, and 95 or more on average.
