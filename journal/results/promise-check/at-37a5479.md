# The promise check at 37a5479

These are all the runs by a tester who wrote none of the system's code. All were at 37a5479, with [this project's copy](../../../acceptance/promise-check/README.md) of the check.
They ran one at a time, with `--workers 1` and no trained class data, on four cores of a machine whose load average was 40 to 51 when it was read.
The check asks for about seven cores, and here all ten nodes shared two. So the runs say very little about how long things take, and each took six to nine minutes.

**Neither finished run found a lost write, a wrong version or a false row.** Both failed, and every violation is a late reply, a missed deadline, a slow recovery or a 429.
A bug's number says that the violations look like that bug; they were not traced one by one. No seed was run twice.

| scenario | seed | broken | cause |
|---|---|---|---|
| `move` | 8401 | P34 missed ×12, P34 no_proof ×1, P35 late ×22, P52 busy ×1, P52 busy_elsewhere ×1222 | B107 for P35; see below for P52 |
| `disk` | 8402 | P34 missed ×12, P34 no_proof ×1, P48 failover ×56, P48 recovery ×9, P49 late_429 ×216, P52 busy_elsewhere ×4 | B120 or B121, and B109. One recovery took 55.5 s. |
| `crash` | 8403 | no verdict | The tester stopped it in its first minute, since there was no time for it to finish. |

`replace`, `mixed`, `damage` and the other scenarios were not run.

- **What was judged.** `move` had 8 moves, 29,595 writes and 12,144 complete answers. `disk` had 13 faults, 15,835 writes and 3,481 complete answers. Each ended by reading all 100 copies, and neither was vacuous.
- **P52 in 8401.** Of 2,214 refusals, 2,100 came from the former node during the first five moves, when the scenario sends that node up to 50 more queries a second. The last three moves had one between them.
  That fits a new JVM with a fifth of a core, but it was not shown to be the cause. Seed 8310 [at cbcfa3f](at-cbcfa3f.md) had the same pattern.
