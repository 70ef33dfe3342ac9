# The promise check at 8f9ea6c

These are all the runs by a tester who wrote none of the system's code, with [this project's copy](../../../acceptance/promise-check/README.md) of the check. No seed was run twice.
They ran up to four at a time, with `--workers 1` and no trained class data, each on eight cores of its own. CI had the other cores for the first half, and the load average was 42 to 72 at the ends of the runs.

**No run found a lost write, a wrong version or a false row.** Of 16 runs with a verdict, 4 passed and 12 failed. They judged 112,802 writes and 48,745 complete answers, beside 208 faults.

These were not run, for lack of time: `pause`, `outage`, `lasting`, `network`, `lossy`, `delegation`, `large`, `orphan`, `storm`, `restart`, `overload`, `hog`, `garbage`, `sweeps`, `rare-sweep`, `zeroed`,
`slow-link`, `forms`, `strangers`, `hostile`, `spy` and `saboteur`. Nothing was run with `--workers 3`.

| scenario | seed | seconds | broken |
|---|---|---|---|
| `move` | 8701 | 174 | P34 missed ×1, P46 waiting ×1, P52 busy_elsewhere ×69 |
| `replace` | 8702 | 140 | P49 late_429 ×1, P52 busy ×1 |
| `crash` | 8703 | 127 | P48 failover ×4, P49 late_429 ×17 |
| `disk` | 8704 | 123 | passed |
| `mixed` | 8705 | 127 | passed |
| `unconfirmed` | 8706 | 91 | P48 failover ×7, P49 late_429 ×5 |
| `power` | 8707 | 164 | P34 missed ×1, P48 failover ×4, P49 late_429 ×36 |
| `damage` | 8708 | 215 | P48 failover ×3, P49 late_429 ×1 |
| `hung` | 8709 | 75 | passed |
| `rolling` | 8710 | 169 | passed |
| `commands` | 8711 | 165 | P48 failover ×1, P49 late_429 ×9 |
| `two-disks` | 8712 | 149 | P49 late_429 ×3 |
| `crash` | 8713 | 132 | P35 late ×1, P48 failover ×1, P48 recovery ×2, P49 late_429 ×28 |
| `disk` | 8714 | 134 | P34 missed ×1, P49 late_429 ×1 |
| `mixed` | 8715 | 132 | P48 failover ×1 |
| `unconfirmed` | 8716 | 83 | P48 failover ×3 |

**No cause was traced.** A bug's number below says only that the violations look like that bug.

- **P52 in 8701.** The history has 126 refusals, of which the judge counted 69. Node n1 made 107 of them, to queries sent while a copy of p10 was being moved off it. Node n4 made the other 19, while a copy of p34 was being moved off it.
  These were the run's first two moves, and the six later ones had no refusal. No node had been restarted. Seed 8507 [at 00979ad](at-00979ad.md) had such refusals too, and their cause is still unknown.
- **P52 in 8702.** Node n8 refused one query while it was being replaced.
- **P48 and P49.** The slow answers that the judge printed took 3.0 to 4.0 s. Most of the late refusals that it printed came at the query's deadline. They look like those beside cold nodes (B109) [at 9be183f](at-9be183f.md).

## Promise by promise

"Held" means that these runs saw no violation. It says nothing against the open bugs that they do not reach.

| promises | status | evidence |
|---|---|---|
| P34 | **broken** | Seeds 8701, 8707, 8714: a query ended with `deadline` while a copy of each peer was in reach. It looks like B110. |
| P35 | **broken** | Seed 8713: one refusal came 1.23 s after its deadline. It looks like B107. |
| P46 | **broken** | Seed 8701: one query had no word of waiting for 1.3 s. It looks like B116. |
| P48 | **broken** | Seeds 8703, 8706, 8707, 8708, 8711, 8713, 8715, 8716: answers of over 3 s. In 8713, two killed nodes also took 20.3 and 20.8 s to recover, which looks like B121. |
| P49 | **broken** | Seeds 8702, 8703, 8706, 8707, 8708, 8711, 8712, 8713, 8714: late refusals with no crowd. |
| P52 | **broken** | Seeds 8701, 8702: refusals with no overload. |
| P50 | held in part | No violation was seen, but the scenarios that broke it at 9be183f were not run. |
| The others that the judge checks in these scenarios | held | No run saw a violation. What only the scenarios that were left out can show was not checked. |
| P11, P23, P29, P45, P53, P56, P58 to P62, P66 to P69, P76, P82 to P89, P93, P95, P100 to P103 | not checked | No record of these runs shows them. |
