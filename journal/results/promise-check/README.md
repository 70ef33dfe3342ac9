# The promise check's results

These are all the runs of [the promise check](../../../acceptance/promise-check/README.md) by a reviewer who wrote none of the system's code, failing and vacuous ones included.
[at-534a749.md](at-534a749.md) has the first 43, promise by promise. [after-the-fixes.md](after-the-fixes.md) has a second reviewer's runs on the mended code. [at-69696fc.md](at-69696fc.md) has later runs, with a member that spies and sabotages. [at-cbcfa3f.md](at-cbcfa3f.md) has the runs after the fixes for those. [at-37a5479.md](at-37a5479.md) has two later runs, on four cores. [at-00979ad.md](at-00979ad.md) has 25 runs at a later commit, and [at-9be183f.md](at-9be183f.md) has 33 after further fixes. [at-8f9ea6c.md](at-8f9ea6c.md) has the runs after the last fixes of the round.

**The runs below say little about time.** They had seven cores of a machine whose other cores and disk were busy, most ran two at a time on those seven, and the nodes had no trained class data.
So `P34 missed`, `P35 late`, `P46`, `P48`, `P49 late_429` and `P52` may come from the machine. They are reported as the judge gave them, and were not traced one by one. No limit was changed for them.
A bug's number says that the violations look like that bug.

## 534a749: the first scenarios, on new seeds

No run found a lost write or a false row. B121 is new.

| scenario | seed | workers | broken | which bugs, and remarks |
|---|---|---|---|---|
| `crash` | 6101 | 1 | P48 recovery ×4, P49 late_429 ×22 | B121, B109. It had the cores to itself. |
| `crash` | 6101 | 1 | P49 late_429 ×3 | B109. This was the case of B121, with `--seconds 0`, and it did not show that bug. |
| `crash` | 6102 | 3 | P48 recovery ×10, P49 late_429 ×6 | B121, B109 |
| `crash` | 6117 | 1 | P49 late_429 ×5 | B109 |
| `damage` | 6105 | 1 | P30 denied_row ×2 | B28 |
| `damage` | 6106 | 3 | P30 denied_row ×1, P34 missed ×1, P49 late_429 ×4, P55 held ×1 | B28, B109; one site left behind, as in B115 |
| `disk` | 6103 | 3 | passed |  |
| `disk` | 6104 | 1 | P30 denied_row ×1 | B28 |
| `mixed` | 6111 | 3 | P30 denied_row ×1 | B28 |
| `orphan` | 6109 | 1 | P34 missed ×1, P34 no_proof ×2, P48 failover ×1, P49 late_429 ×5, vacuous ×1 | Vacuous: see below |
| `orphan` | 6110 | 3 | vacuous ×1 | Vacuous: see below |
| `power` | 6107 | 3 | P35 late ×2, P48 recovery ×10, P49 late_429 ×45 | B107, B109, B121 |

In both runs of `orphan`, the killed replica's kernel delivered the confirmation once the cut was mended, so the write was acknowledged after all. `unconfirmed` does not have that race.

## 534a749: the added scenarios

Each failed for a bug that it is aimed at, shown in bold. B4, B15, B50, B64 and B99 are also aimed at, and were not seen.
One more start of `slow-link`, with seed 6215, ended before any fault because of a mistake in its firewall rule.

| scenario | seed | workers | broken | which bugs, and remarks |
|---|---|---|---|---|
| `commands` | 6221 | 1 | P12 partial ×1, P20 misspelt ×1, P94 guessed ×1 | **B29, B39, B45** |
| `forms` | 6203 | 3 | P74 expiring_misses ×39, P75 bill_missing ×155, P75 wrong_total ×18 | **B30** in both its ways, and **B31** |
| `hostile` | 6217 | 1 | P38 stuck ×1, P49 late_429 ×90, P52 busy_elsewhere ×26, vacuous ×1 | **B56**. The false directories (B50) stopped no node. |
| `move` | 6205 | 1 | P14 stale ×1089, P30 denied_row ×1, P34 missed ×1, P34 no_proof ×1, P35 late ×21, P46 waiting ×1, P52 busy_elsewhere ×35 | **B13**, B28. Its last command was misspelt, and so showed nothing. |
| `move` | 6225 | 3 | P14 stale ×1019, P34 missed ×1, P46 waiting ×1, P47 both_moved ×1 | **B13, B12** |
| `rare-sweep` | 6201 | 1 | P34 missed ×1, P35 late ×1, P48 failover ×9, P48 recovery ×5, P49 late_429 ×38 | Missed B1, since all the names shared the store's buckets. The data was then changed. |
| `rare-sweep` | 6202 | 1 | P15 false_row ×16, P34 missed ×1, P48 failover ×6, P49 late_429 ×17 | **B1** |
| `replace` | 6213 | 1 | P14 stale ×292, P81 revoked ×113 | **B14** |
| `slow-link` | 6215 | 3 | P48 recovery ×1 | **B48**: 70 s to recover, with 123 lines about `links.backlog` in the logs |
| `strangers` | 6211 | 1 | P33 blame ×187, P34 missed ×2, P34 no_proof ×1, P35 late ×351, P36 no_verdict ×419, P38 stuck ×1, P38 write_refused ×1813, P55 node_stopped ×1, vacuous ×2 | **B47**. The scenario did not yet restart a node that had fallen silent. |
| `strangers` | 6223 | 3 | P55 node_stopped ×4 | **B47**, by each of the four floods |
| `sweeps` | 6219 | 3 | P15 false_row ×41, P48 failover ×1 | **B1** |
| `two-disks` | 6207 | 1 | P14 stale ×51, P20 as_of ×1, P42 backup ×3, P43 restore ×1, P49 late_429 ×1 | **B3, B5 to B8** |
| `unconfirmed` | 6227 | 1 | P48 failover ×4, P48 recovery ×1, P49 late_429 ×4 | Missed B23, since it asked again within the 3 s that a cut excuses. It now waits. |
| `unconfirmed` | 6229 | 1 | P48 failover ×1, P49 late_429 ×3, P7 unvouched ×9 | **B23** |
| `zeroed` | 6209 | 3 | P1 lost_write ×5, P48 failover ×1, P48 recovery ×1 | **B2** |

## Trial merges of unfinished fixes

These builds are no commits of the project. They were run only to see that the additions can pass, and do not replace a run after the last fix.
None lost a write, or gave a false row or a stale answer. Seeds up to 6307 used an earlier merge than the rest.

| scenario | seed | workers | broken | which bugs, and remarks |
|---|---|---|---|---|
| `commands` | 6317 | 1 | P49 late_429 ×3 |  |
| `forms` | 6309 | 1 | P34 missed ×1, P35 late ×1, P48 failover ×1, P49 late_429 ×2 |  |
| `hostile` | 6319 | 1 | P38 stuck ×1, P49 late_429 ×91, P52 busy_elsewhere ×30, vacuous ×1 | B56, which that build had not mended |
| `move` | 6301 | 1 | P33 blame ×1 | The check's own fault: it recorded a request under the copy's next node. Mended. |
| `replace` | 6307 | 1 | P38 stuck ×1, P48 failover ×2, P52 busy_elsewhere ×28, vacuous ×1 | The check's own fault: it gave `authority place` several files. Mended. |
| `replace` | 6311 | 1 | P48 failover ×2, P49 late_429 ×1, P52 busy ×1, P52 busy_elsewhere ×3 |  |
| `slow-link` | 6315 | 1 | P48 failover ×2, P48 recovery ×1, P49 late_429 ×9 | No line about `links.backlog` |
| `strangers` | 6313 | 1 | passed |  |
| `sweeps` | 6303 | 3 | P30 denied_row ×2, P48 failover ×2, P48 recovery ×2, P49 late_429 ×7 | B28, which that build had not mended |
| `two-disks` | 6305 | 1 | P35 late ×1, P49 late_429 ×20 |  |
| `unconfirmed` | 6323 | 1 | P34 missed ×2, P48 failover ×1, P48 recovery ×1, P49 late_429 ×2 | The scenario's first form, which showed nothing |
| `unconfirmed` | 6325 | 1 | P48 failover ×3, P49 late_429 ×3 |  |
| `zeroed` | 6321 | 3 | passed |  |
