# The promise check at 00979ad

These are all the runs by a tester who wrote none of the system's code, with [this project's copy](../../../acceptance/promise-check/README.md) of the check. No seed was run twice.
They ran one at a time, with `--workers 1` and no trained class data, on eight cores of a machine whose load average was 27 to 77 once they had begun.
From 8502 to 8512, the tester's other clusters shared those cores. So the runs say little about how long things take.

**No run found a lost write, a wrong version or a false row, and none was vacuous.** They judged 156,927 writes and 111,494 complete answers, beside 260 faults.
A bug's number says that the violations look like that bug; they were not traced one by one.

| scenario | seed | broken | cause |
|---|---|---|---|
| `crash` | 8501 | P35 late ×1038, P48 failover ×340, P48 recovery ×9, P49 late_429 ×33 | The check's clock: see below. B121 for the recoveries. |
| `disk` | 8502 | passed |  |
| `damage` | 8503 | P49 late_429 ×10 | B109 |
| `power` | 8504 | P48 failover ×4, P49 late_429 ×3 | B120 or B121, and B109 |
| `unconfirmed` | 8505 | P48 failover ×3, P49 late_429 ×4 | B120 or B121, and B109 |
| `mixed` | 8506 | P49 late_429 ×1 | B109 |
| `move` | 8507 | P46 waiting ×1, P52 busy_elsewhere ×95 | B116; see below for P52 |
| `two-disks` | 8508 | P49 late_429 ×2, P52 busy_elsewhere ×3 | B109, B111 |
| `zeroed` | 8509 | P48 failover ×1, P49 late_429 ×1 | B120 or B121, and B109 |
| `sweeps` | 8510 | P48 failover ×4, P49 late_429 ×22 | B120 or B121, and B109 |
| `replace` | 8511 | P35 late ×5, P48 failover ×1, P49 late_429 ×5 | A stall of the machine: see below. B120 or B121 for P48. |
| `crash` | 8512 | P49 late_429 ×7 | B109 |
| `network` | 8513 | P46 waiting ×4 | B116 |
| `delegation` | 8514 | passed |  |
| `forms` | 8515 | passed |  |
| `rolling` | 8516 | passed |  |
| `commands` | 8517 | P48 failover ×1, P49 late_429 ×6 | B120 or B121, and B109 |
| `large` | 8518 | passed |  |
| `spy` | 8519 | passed |  |
| `outage` | 8520 | P46 waiting ×10 | B116 |
| `pause` | 8521 | passed |  |
| `hung` | 8522 | passed |  |
| `saboteur` | 8523 | passed |  |
| `overload` | 8524 | P49 missed ×1, P52 goodput ×1 | B109: 4 of a burst's 2,008 admitted queries missed. B119: 94 a second at ten times a capacity of 212. |
| `strangers` | 8525 | P34 missed ×2, P35 late ×8, P36 no_verdict ×2, P38 write_refused ×4, P52 busy_elsewhere ×13 | A stall of the machine: see below |

`lossy`, `lasting`, `orphan`, `storm`, `restart`, `hog`, `garbage`, `rare-sweep`, `slow-link` and `hostile` were not run.

- **The check's clock in 8501.** The kernel stamps replies by the wall clock, and the check read that clock's offset only once. The machine's clock jumped by 7.6 s and then by 25 s, and from then on even the fastest reply seemed that late.
  That also weakens the run's checks of freshness. In 8502 and 8503 the error grew to 0.5 s and 0.25 s. From 8505 on, wire.py reads the offset for each reply. No limit was changed.
- **The stalls in 8511 and 8525.** The machine's clock jumped by 89 s and by 77 s, and the checker itself then stalled again and again for several seconds. The late replies and refusals that were looked at fall in those seconds.
  In 8525, three nodes said that a worker was stuck, and stopped serving for a moment. That fits a machine that was suspended, but it was not shown to be the cause.
- **Late refusals.** In the runs with faults, nearly every one came while a node was starting or just after, and most came at the query's deadline.
- **P52 in 8507.** The four that the judge printed were refusals by one node within about a second. Earlier runs of `move` on busy cores had such refusals too. The cause was not found.

## The tester's own loads

These ran on real clusters, each with an oracle of its own. None found a violation.

| load | first seed | what was compared |
|---|---|---|
| Random stratified programs at six peers, with modes, guarded arithmetic, aggregates, long chains and changing facts. The relay was on, and learned paths were in use. | 1, 100 | 10,934 complete answers, some with `as_of` |
| The same, with arithmetic that fails, and paused nodes | 5000 | 2,102 complete answers, and 122 that had to be `evaluation_error` |
| The same, with values of 3 KB, so that batches are split, and paused nodes | 9000 | 2,214 complete answers. Two ended with `limit`; that program was run again to read the reason, which was memory. |
| Programs with cycles through negation across peers, against the well-founded model | 20000 | 4,488 complete answers, and the rows of 494 that were `not_stratified` |
| Extreme values of each type, with changing indexes and columns, and 18 rebuilds by checkpoint. One run keeps versions for 8 s. | 1, 2 | 5,119 complete answers at both copies, most of past versions |
| Kills timed at index builds, added columns and checkpoints, over 400,000 facts | 1 | 108 answers, after 9 changes of the rules and 6 interrupted catch-ups |

## Promise by promise

"Held" means that these runs saw no violation. It says nothing against the open bugs that they do not reach.

| promises | status | evidence |
|---|---|---|
| P1, P2, P4 to P9, P37, P39, P40 | held | All runs, and the tester's loads. |
| P3 | held | `power`. |
| P10 | held in part | `power`, `damage` and `zeroed`. A node's other copies were not seen to go on. |
| P11, P66, P69 | held | The tester's last two loads. |
| P12, P13, P15, P16, P19, P20, P25, P26, P30 to P33, P51, P80 | held | All runs. The random programs add to P12, P15, P16 and P20. |
| P14 | held in part | No version was stale or from the future. The moment of first receipt (B22) is not in the record. |
| P17, P18, P22 | held by their effects | See P12. |
| P21, P24, P28 | held in part | `sweeps`, for short retention. Midnight was not crossed, and of the stats only `rows` is judged. |
| P27 | held | `large`. |
| P34, P36, P38 | **broken** | Only in 8525, around the stall. |
| P35 | **broken** | 8511 and 8525, around the stalls. The scenarios that show B107 were not run. |
| P41, P42, P43 | held | `two-disks` and `damage`. |
| P44, P45 | held | `rolling`. |
| P46 | **broken** | `move`, `network` and `outage` (B116). |
| P47 | held | `move` and `replace`. |
| P48 | **broken** | Failovers of over 3 s in seven runs, and recoveries of over 20 s in 8501 (B120, B121). |
| P49 | **broken** | Late refusals after restarts, and in `overload` (B109). |
| P50 | held in part | `overload`. `storm`, which shows B110, was not run. |
| P52 | **broken** | `overload` (B119), `two-disks` (B111), `move` and `strangers`. |
| P54, P55, P90 | held in part | `strangers`, `saboteur` and the end of every run. No node died. |
| P57 to P60 | held | The random programs. |
| P64, P65 | held in part | The random programs, for failed arithmetic and for calls that fit a mode; and `spy`. |
| P70 | held in part | Every audit. No `outside` or revocation. |
| P71 to P75 | held | The forms in all runs, and `forms`. B176 was not tried. |
| P77, P78, P79, P81, P91, P92 | held in part | `spy`, the tokens that every run makes and revokes, and the logs. |
| P94, P96 to P99 | held in part | What `commands` tries. |
| P23, P29, P53, P56, P61, P62, P63, P67, P68, P76, P82 to P89, P93, P95, P100 to P103 | not checked | No record of these runs shows them. |
