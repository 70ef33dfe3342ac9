# The promise check at cbcfa3f

These are all the runs by a tester who wrote none of the system's code. All were at cbcfa3f. "First" and "here" are as in [after-the-fixes.md](after-the-fixes.md), and the first was given all 40 peers in `paths.opt-in`.
They ran one at a time, with `--workers 1` and no trained class data, on seven cores of a machine whose load average was 25 to 130.
Up to 8313, the tester's other clusters shared one or two of those cores. So the runs say little about how long things take.

**No run found a lost write, a wrong version or a false row.** One bug is new, and was found apart from the check. A bug's number says that the violations look like that bug; they were not traced one by one.

| check | scenario | seed | broken | cause |
|---|---|---|---|---|
| here | `crash` | 8301 | P48 failover ×1, P49 late_429 ×14 | B120 or B121, and B109 |
| first | `disk` | 8302 | P49 late_429 ×3 | B109 |
| here | `damage` | 8303 | P49 late_429 ×12 | B109 |
| here | `power` | 8304 | P49 late_429 ×6 | B109 |
| here | `unconfirmed` | 8305 | passed |  |
| first | `mixed` | 8306 | passed |  |
| here | `spy` | 8307 | passed |  |
| here | `saboteur` | 8308 | P49 late_429 ×4 | B109 |
| here | `forms` | 8309 | passed |  |
| here | `move` | 8310 | P46 waiting ×1, P52 busy_elsewhere ×156 | B116; see below for P52 |
| here | `two-disks` | 8311 | P49 late_429 ×13 | B109 |
| first | `network` | 8312 | P46 waiting ×1 | B116 |
| here | `overload` | 8313 | P49 missed ×1 | B109, B118. At ten times the capacity, 319 of 2,421 admitted queries got a late 429. |
| here | `zeroed` | 8314 | passed |  |
| here | `sweeps` | 8315 | passed |  |
| here | `replace` | 8316 | passed |  |
| here | `move` | 8317 | P46 waiting ×1 | B116 |
| first | `pause` | 8318 | passed |  |
| here | `large` | 8319 | passed |  |
| here | `commands` | 8320 | passed |  |
| here | `strangers` | 8321 | passed |  |
| first | `rolling` | 8322 | P72 false_row ×1 | The first oracle's mistake: see below |
| here | `hung` | 8323 | passed |  |
| here | `outage` | 8324 | P46 waiting ×2, P49 late_429 ×5 | B116, B109 |
| first | `crash` | 8325 | P48 failover ×1, P49 late_429 ×9 | B120 or B121, and B109 |
| here | `garbage` | 8326 | passed |  |
| here | `storm` | 8327 | P35 late ×226, P49 missed ×6, P50 load_blamed ×152 | B107, B109, B110: see below |
| here | `hostile` | 8328 | passed |  |

`lossy`, `lasting`, `delegation`, `orphan`, `restart`, `hog`, `rare-sweep` and `slow-link` were not run.

- **P72 in 8322 is no bug.** The part and one other lead only to each other, so it is a finding, as B32's fix intends. This project's judge passes the same history.
- **P52 in 8310.** During the first two moves, the former node refused 292 small queries. Even its local queries were taking up to 2 s, while another cluster shared its cores. It did not recur in 8317.
- **`storm` 8327** missed most in its first phase, which has no fault: 654 of 726 admitted queries, on new JVMs under 600 clients.

## A second judge

The tester wrote a judge that shares no code with the check, and gave it all 28 histories. It found no violation.
For the 40 peers of the graph, it replayed 163,776 acknowledged writes, checked 1,874,505 versions against the times of those writes, and recomputed 89,948 complete answers, of which 2,243 read a whole copy.
It skipped 9,243 answers that name a version for which the history has no acknowledgement. It does not judge times or the depots. It caught a changed row, a lost fact and stale versions that were planted in one history.

## The tester's own loads

These ran on real clusters, each with an oracle of its own. None found a violation.

| load | seeds | what was compared |
|---|---|---|
| Random stratified programs at six peers, with changing rules, indexes and facts. Some runs add kills, pauses and emptied disks, and one withholds exports. | 2, 3, 4, 11, 12 | 16,583 complete answers, 696 incomplete ones, and 4,193 requests for a proof |
| Writes of up to 40,000 facts to a relation, with long keys, new indexes and columns, kills and emptied disks. Two runs keep versions for 4 s. | 1, 2, 4 | 4,814 complete answers, many with `as_of` |
| Twelve peers on two nodes, with two writers each, under kills of one node or both, cuts, resets, and empty and old disks | 1, 2 | 21,324 acknowledged writes and 16,954 answers, over 32 rounds of faults |

The first start of the random programs, with seed 1, ended before any write because of a mistake in the generator.

## The new bug

A write that is under way when the link between the copies is cut gets 503, but stays in the primary's log. A backup of the primary then holds that version, though no query can read it.
If the primary next loses its disk, the peer rightly goes on without the write. Every later backup to that file is then refused as "of another history", and restoring the file at one copy stops both in `conflict`.
It showed in three runs of three, and not in the control, which sends no write during the cut. No acknowledged write is lost.

## Promise by promise

"Held" means that these runs saw no violation. It says nothing against the open bugs that they do not reach.

| promises | status | evidence |
|---|---|---|
| P1, P2, P4, P5, P6, P8 | held | Both judges, over all runs, and the tester's own loads. |
| P3 | held | `power`. |
| P7 | **broken** | **New:** a backup holds a version that was on one disk only. No version that a query or a status showed went back or changed. |
| P9 | held | The uploads beside each fault. |
| P10 | held in part | `power`, `damage` and `zeroed`. A node's copies share one disk, so the others were not seen to go on. |
| P11, P66, P69 | held | The tester's load of large writes adds indexes and columns amid kills. No kill was aimed at a build. |
| P12, P13, P15, P16, P19, P20 | held | Both judges, and the random programs. |
| P14 | held in part | No version was stale or from the future. The moment of first receipt, which B22 is about, is not in the record. |
| P17, P18, P22 | held by its effects | See P12. The relay and learned paths were in use. |
| P21 | held in part | `sweeps`, `garbage`, and the tester's load with a retention of 4 s. |
| P23 | not checked | No query ran while a peer changed its history. |
| P24 | held in part | Midnight was not crossed. |
| P25, P26, P30, P31, P32, P33, P34, P36, P37, P39, P51 | held | The check's judge, over all runs. |
| P27 | held | `large`. |
| P28 | held in part | Only `stats.rows`. |
| P29 | not checked | The record has only the server's own figures. |
| P35 | **broken** | `storm`: 226 replies came late (B107). |
| P38, P40, P43 | **broken** | **New:** restoring that backup at one copy stops both in `conflict`. They held in every run of the check. |
| P41 | held | `two-disks`. |
| P42 | **broken** | **New:** every later backup to that file is refused. It held in every run of the check. |
| P44, P45 | held | `rolling` and `mixed`. |
| P46 | **broken** | `network`, `move` and `outage`: no word for up to 1.8 s (B116). |
| P47 | held | `move` and `replace`. |
| P48 | **broken** | Both runs of `crash`: one query in each took 3.1 or 3.7 s. |
| P49 | **broken** | Late refusals after faults, in `overload` and in `storm` (B109). |
| P50 | **broken** | `storm`: 152 verdicts blamed a query for load (B110). |
| P52 | **broken** | `move` 8310 only, on cores that other work was using. |
| P53, P63, P64, P77, P94, P95 | held in part | What `garbage` sends. |
| P54 | held in part | `garbage` and `strangers`. `hog` was not run. |
| P55 | held | `garbage`, `strangers`, and the end of every run. |
| P56 | not checked | The record does not say when a row was found. B116 is open. |
| P57, P60 | held | The random programs. |
| P58 | held in part | The random programs, with shuffled bodies. They have no arithmetic that can fail, and B94 is open. |
| P59 | held in part | No random program, all stratified by name, was called `not_stratified`. None had a cycle through a negation. |
| P61, P62, P67, P68 | not checked | It is a promise of the language that no load exercises. |
| P65, P78, P79, P92 | held in part | What `spy` and `garbage` try. |
| P70 | held in part | Every audit. No `outside` or revocation. |
| P71, P72, P73 | held | The forms in all runs. |
| P74, P75 | held | `forms`. |
| P76, P82, P83, P84, P85, P86, P87, P88, P89, P93, P99, P100, P101, P102 | not checked | It is not in any record. |
| P80 | held | The proofs in all runs. |
| P81 | held in part | Revoked tokens stayed refused through faults and moves. B146 needs a lying host, and was not tried. |
| P90 | held in part | `garbage`, `hostile` and `saboteur`. B143 was not tried. |
| P91 | held in part | No secret or query's text was in a log. |
| P96, P97, P98 | held in part | `commands`, for the command line only. |
| P103 | not checked | One machine can't show it. |
