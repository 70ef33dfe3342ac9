# The promise check after the fixes

These are all the runs by a second reviewer, who wrote neither the system's code nor the check's added scenarios. They ran one at a time, on seven cores of a busy machine, with no trained class data.
Some shared those cores with the judging of an earlier history, or with a build.
"First" is the check as it was for [at-534a749.md](at-534a749.md), unchanged. "Here" is [this project's copy](../../../acceptance/promise-check/README.md). Each was run as

    taskset -c CORES check.py SCENARIO --seed SEED --workers WORKERS --keep FOLDER

**No run found a lost write, a wrong version, a wrong proof or a row that the documents call false.** B126 is new, and was mended after the one run of `network`. A bug's number says that the violations look like that bug.

| commit | check | scenario | seed | workers | broken | cause |
|---|---|---|---|---|---|---|
| 57df504 | first | `crash` | 7101 | 1 | P35 late ×1, P48 recovery ×4, P49 late_429 ×18 | B107, B121, B109 |
| 57df504 | first | `crash` | 7101 | 1 | P49 late_429 ×20 | B109. It was repeated to compare its times with those of 534a749. |
| 57df504 | first | `crash` | 7120 | 1 | P48 recovery ×2, P49 late_429 ×16 | B121, B109 |
| 57df504 | first | `crash` | 7112 | 3 | passed | |
| 57df504 | first | `disk` | 7102 | 3 | passed | |
| 57df504 | first | `damage` | 7103 | 1 | P72 false_row ×2 | The oracle predates B32's fix: see below. |
| 57df504 | first | `power` | 7104 | 3 | P49 late_429 ×1 | B109 |
| 57df504 | first | `orphan` | 7105 | 1 | P48 failover ×4, vacuous | Queries took up to 3.8 s as a restarted node began to serve, as in B121. The replica showed no unconfirmed write, as B23's fix intends. |
| 57df504 | first | `mixed` | 7107 | 3 | passed | |
| 57df504 | first | `outage` | 7108 | 3 | P46 waiting ×4 | B116 |
| 57df504 | first | `network` | 7109 | 1 | P46 waiting ×4, P55 held ×1 | B116; B115 and **B126** |
| 57df504 | first | `large` | 7110 | 3 | P52 busy_elsewhere ×1 | The last reading put four large counts on one node, which refused the fourth at once for lack of memory. It is not known whether a fix made that likelier. |
| 57df504 | here | `sweeps` | 7201 | 1 | passed | |
| 57df504 | here | `rare-sweep` | 7202 | 3 | passed | |
| 57df504 | here | `move` | 7203 | 1 | P46 waiting ×1 | B116 |
| 57df504 | here | `replace` | 7204 | 3 | passed | |
| 57df504 | here | `zeroed` | 7205 | 1 | passed | |
| 57df504 | here | `two-disks` | 7206 | 3 | passed | |
| 57df504 | here | `unconfirmed` | 7207 | 1 | passed | |
| 57df504 | here | `forms` | 7208 | 3 | passed | |
| 57df504 | here | `commands` | 7209 | 1 | passed | |
| 57df504 | here | `slow-link` | 7210 | 3 | passed | |
| 57df504 | here | `strangers` | 7211 | 1 | passed | |
| 4cd8f60 | first | `power` | 7117 | 1 | P49 late_429 ×1 | B109 |
| 4cd8f60 | first | `disk` | 7113 | 1 | passed | |
| 4cd8f60 | first | `mixed` | 7118 | 1 | passed | |
| 4cd8f60 | first | `damage` | 7115 | 3 | P72 false_row ×4 | The oracle predates B32's fix: see below. |
| 4cd8f60 | here | `two-disks` | 7213 | 1 | P35 late ×1, P49 late_429 ×9 | B107, B109. |
| 5a02cb5 | here | `move` | 7214 | 3 | passed | |
| 534a749 | first | `crash` | 7101 | 1 | passed | |
| 534a749 | first | `crash` | 7120 | 1 | P49 late_429 ×12 | B109 |
| 534a749 | first | `orphan` | 7105 | 1 | P30 denied_row ×1 | B28 |
| 534a749 | first | `large` | 7110 | 3 | passed | |

The other scenarios were not run, among them `hostile`, `garbage` and all those with a crowd.

## What got worse

- B126: B22's fix kept memory where B115 left only empty sites.
- Probably B121. After all ten nodes were killed, the slowest served again after 21.1, 19.6 and 21.1 s at 57df504, and after 12.0 and 17.5 s at 534a749. The machine's load varied, so five runs do not give the size of the change.

## Bills that lead only round a loop

In `damage` 7103, two parts led only to each other. The system made findings of them, as B32's fix intends, and the first oracle expects `certified`. So the first check reports false rows that are none, as it did in both its runs of `damage`.
This project's copy finds no violation in the history of `damage` 7115.

This project's oracle accepted those rows, but called the product's own pass false in another answer of that history. [The standard rules](../../../docs/standard-rules.md) exempt the product, and the first oracle also expects it to pass.
The oracle now demands that pass, and the history then has no violation.

## The review of the check's changes

Every excuse that was added to judge.py needs a `move`, `lost` or `hostile` fault, a shortened retention, or a request at a node that holds no copy. None of the first scenarios has any of these.
Their limits, minima and workload are as they were, and the additions to rig.py and machines.py do nothing in them. The one change that they do meet is B32's in world.py, which is as exact as what it replaced.

Eight other histories of the first check were judged again by this project's copy, with the same verdicts. Its `selftest.py` caught all 33 spoilt forms of `crash` 7112.

## At 75dfff7

This has every fix but that for B131. A reviewer who wrote none of the code ran each scenario once, on 8 cores, some of which a build shared. **No run found a lost write, a wrong version or a false row.** The failures were not traced, and the bugs are named by resemblance.

| check | scenario and seed | result |
|---|---|---|
| first | `disk` 7303, `power` 7304, `mixed` 7305, `damage` 7306, `large` 7307 | passed |
| first | `network` 7301 | P46 waiting ×7, like B116. B126 did not recur |
| first | `crash` 7302 | P49 late_429 ×1, like B109 |
| this project's | `two-disks` 7308, `unconfirmed` 7310, `sweeps` 7311, `replace` 7312 | passed |
| this project's | `move` 7309 | P46 waiting ×1, like B116 |
