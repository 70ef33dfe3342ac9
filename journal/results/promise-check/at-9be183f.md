# The promise check at 9be183f

These are all the runs by a tester who wrote none of the system's code, with [this project's copy](../../../acceptance/promise-check/README.md) of the check. No seed was run twice.
They ran one at a time, with `--workers 1` and no trained class data, on nine cores of a machine whose load average was 7 to 83. `hung` and `rolling` were not run.

**No run found a lost write, a wrong version or a false row.** They judged 178,214 writes and 144,144 complete answers, beside 307 faults.

| scenario | seed | seconds | broken | cause |
|---|---|---|---|---|
| `replace` | 8601 | 108 | P48 failover ×1 | One attempt of 129 hops took 3.05 s on new JVMs. It did not fail over. |
| `orphan` | 8602 | 49 | vacuous ×1 | The known race of this scenario. `unconfirmed` has none. |
| `move` | 8603 | 134 | P38 stuck ×1, P46 waiting ×2, vacuous ×3 | The check: see below. B116 for P46. |
| `rare-sweep` | 8604 | 109 | P34 missed ×3, P48 failover ×8, P49 late_429 ×25 | A cold node (B109), and B110 for P34 |
| `slow-link` | 8605 | 66 | P35 late ×4, P49 late_429 ×11 | A cold node (B109), and B107 for P35 |
| `hostile` | 8606 | 111 | passed |  |
| `garbage` | 8607 | 44 | passed |  |
| `lasting` | 8608 | 146 | P46 waiting ×4 | B116 |
| `lossy` | 8609 | 97 | passed |  |
| `storm` | 8610 | 153 | P49 missed ×5, P50 load_blamed ×71 | B109, B110 |
| `restart` | 8611 | 139 | P35 late ×503, P49 missed ×2, P50 load_blamed ×26 | B107, B109, B110 |
| `move` | 8612 | 138 | P46 waiting ×2 | B116 |
| `hog` | 8613 | 127 | P49 missed ×1, P50 load_blamed ×3 | B109, B110: see below |
| `overload` | 8614 | 155 | P49 missed ×2 | B109: 5 of 3,256 at three times the capacity, and 16 of 2,443 at ten, all refused within 1.15 s |
| `crash` | 8615 | 96 | P49 late_429 ×1 | A cold node (B109) |
| `disk` | 8616 | 107 | passed |  |
| `damage` | 8617 | 185 | passed |  |
| `power` | 8618 | 162 | P48 failover ×4, P49 late_429 ×21 | A cold node (B109) |
| `two-disks` | 8619 | 137 | passed |  |
| `unconfirmed` | 8620 | 75 | P48 failover ×1 | A cold node (B109) |
| `mixed` | 8621 | 90 | passed |  |
| `zeroed` | 8622 | 83 | P49 late_429 ×15 | A cold node (B109) |
| `sweeps` | 8623 | 99 | P21 too_soon ×3, P48 failover ×8, P49 late_429 ×7 | The judge for P21: see below. A cold node (B109) |
| `network` | 8624 | 144 | P46 waiting ×3 | B116 |
| `outage` | 8625 | 64 | P46 waiting ×8 | B116 |
| `forms` | 8626 | 84 | P48 failover ×5, P49 late_429 ×9 | A cold node (B109) |
| `commands` | 8627 | 162 | passed |  |
| `large` | 8628 | 107 | passed |  |
| `spy` | 8629 | 102 | passed |  |
| `strangers` | 8630 | 97 | passed |  |
| `saboteur` | 8631 | 145 | passed |  |
| `pause` | 8632 | 76 | passed |  |
| `delegation` | 8633 | 103 | passed |  |

- **The check in 8603.** Since a2a3c28, `owner place` rightly refuses the second of the two placements that move both copies, and the scenario took that for a stuck cluster.
  It now gives `--survivor-is-complete` there, so the authority must still refuse. In 8612 it did. Another reviewer judged the change as strict. Neither run had the refusals (P52) of 8507, so their cause is still unknown.
- **The judge in 8623.** Three queries without `as_of` ran for 3.6 to 3.9 s under a retention of 3 s, and ended with `version_gone`. Each version's successor had been sent 3.5 s or more before that.
  The judge excuses this only under `as_of`. P21 was not broken, and the judge was not changed.
- **A cold node.** In these runs every late refusal came at the query's deadline, while a restarted node was coming back. The slow answers (P48) that the judge printed fell in those times too,
  and those with statistics took one attempt. So they are no slow failovers: a node that has just started serves, but takes seconds over its first queries.
- **P35 in 8605** needed no crowd. One node restarted on one core under the light load, and four replies came 1.1 to 1.6 s after their deadlines.
- **`deadline` at a restarted node.** In 8605 and 8611, several such verdicts show under 0.3 s of work after 2 to 3 s. By the code, admission does not count as load the time between admitting a query and its worker's taking it up.
- **`limit` in 8613.** Three queries that had lost their memory had sent nothing until 9 to 19 ms before their deadlines. Admission then let their rows go, since it does not count lost memory as load, and so they could no longer get 429.
- **P46.** In each case that the judge printed, the `waiting` line came with the response's first byte, after 1.2 to 2.6 s. That is the hold of B116.

## Promise by promise

"Held" means that these runs saw no violation. It says nothing against the open bugs that they do not reach.

| promises | status | evidence |
|---|---|---|
| P1, P2, P4 to P9, P12, P13, P15, P16, P19, P20, P25, P26, P30 to P33, P36 to P40, P51, P80 | held | All runs. |
| P3, P27, P41 to P44, P47 | held | `power`, `large`, `two-disks`, `damage`, `sweeps`, `move` and `replace`. |
| P10, P14, P21, P24, P28 | held in part | As [at 00979ad](at-00979ad.md). |
| P17, P18, P22, P57 | held by their effects | See P12. |
| P34 | **broken** | 8604: three queries at restarted nodes (B110). |
| P35 | **broken** | `restart` and `slow-link` (B107). |
| P46 | **broken** | `move`, `lasting`, `network` and `outage` (B116). |
| P48 | **broken** | Answers of over 3 s beside cold nodes, in six runs. No recovery took over 20 s, but under the crowd of `restart` (33 s), which the judge excuses. |
| P49 | **broken** | After restarts, and in `storm`, `restart`, `hog` and `overload` (B109). |
| P50 | **broken** | `storm`, `restart` and `hog` (B110). |
| P52, P54, P55, P90 | held in part | `lossy`, `overload`, `hog`, `garbage`, `strangers`, `hostile` and `saboteur`. The judge excuses refusals for 15 s after a restart, and there were some. |
| P70 to P75 | held in part | The audits and forms in all runs, and `forms`. |
| P63 to P65, P77 to P79, P81, P91, P92, P94, P96 to P99 | held in part | What `garbage`, `spy` and `commands` try, and every run's tokens and logs. |
| P11, P23, P29, P45, P53, P56, P58 to P62, P66 to P69, P76, P82 to P89, P93, P95, P100 to P103 | not checked | No record of these runs shows them. |
