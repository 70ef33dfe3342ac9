# The promise check after the roll call

The roll call, uploads of one version, the new standard rules and the rule about [first versions](first-versions.md) all changed code that the promises rest on.
So a model that wrote none of it ran [the promise check](../acceptance/promise-check/README.md) on new seeds. Every run is below, and no seed was run twice.

**No run found a wrong answer, a lost write or a leak.** But only 20 of the 46 runs on the final code passed. One was vacuous, and 25 broke a promise about time, refusals or availability.
Two of those violations are not among the known issues of ae5fb227.

## New: a plain move can cost an answer (P34, P47)

In `move` 910101, the replica of p18 moved from n9 to n1. Nothing was killed or cut, and the primary n8 stayed up and in reach. Query 2284, at n4, ended after three attempts and 0.9 s as incomplete, with `version_gone` for p18.
Its rows were true. The changelog says that one copy that stays up and in the origin's reach keeps the version, and here it did not.
It was 1 query in seven runs of `move` on the final code, which had 56 moves and 53,291 complete answers. CI's run of `move` does not excuse it, so that part can fail now and then.

The cause was not traced. The logs show that the former copy took the new directory at 19.252 s, the survivor at 19.327 and the origin last, at 19.530, while p18 was written every 50 to 100 ms.
A guess: a move, unlike a death, does not hold up writes until the origin hears of it, so the origin's `Hold` reaches the survivor after the next write.

## Not listed: late refusals at a node whose disk reads hang (P35)

In `hung` 910135, nine queries at the node with the hanging disk were answered late. The four that the judge printed were refused 3.4 to 4.0 s after their deadlines; the two that we read got 503 just as the reads resumed. B107 covers only nodes that have just started, which this one had, 15 s before.
Four more seeds passed. Of four runs at 8997f7a2, one had a late reply too, a 429. So these runs do not show whether it is new.

## The other violations

All are about time or refusals. A bug's number says that they look like that bug; they were not traced.

| violation | runs | what was seen | like |
|---|---|---|---|
| `P49 late_429` | 11 | 1 to 12 queries a run got 429 late, with no crowd. In the four runs that we read, 18 of 19 came at the deadline, and 16 may have needed a peer that was out for a time | B109 |
| `P46 waiting` | 10 | the `waiting` line came after up to 2.6 s, in every run of `move` too | B116 |
| `P48 failover` | 6 | 1 to 4 queries a run took over 3 s, with no crowd | B120 |
| `P34 missed` | 2 | one query in each of two runs of `power` ended with `deadline` | B110 |
| `P49 missed`, `P50 load_blamed` | 2 | under a crowd: up to 15% of the admitted queries missed in a phase of `storm`, and 74% and 77% in `restart` | B109, B110 |
| `P35 late` | 1 | 170 late replies in `restart` | B107 |

`orphan` was vacuous, as it has been before: it made no orphan. `unconfirmed` covers that case.

## The runs on the final code, ae5fb227

Default settings, `--workers 1`, no `--as-listed` and no trained class data. Four ran at a time, each on 8 of the machine's 32 cores, and shared one disk. The load average was 40 to 70 once they were under way.
The last four runs of `move` and of `hung` were added to see how often the two findings occur.

| scenario | seed | acknowledged writes | complete answers | faults | result |
|---|---|---|---|---|---|
| `move` | 910101 | 10,262 | 7,892 | 10 | `P34 first_version` ×1, `P46 waiting` ×3 |
| `disk` | 910102 | 4,866 | 2,210 | 13 | passed |
| `two-disks` | 910103 | 5,407 | 2,262 | 13 | `P49 late_429` ×7 |
| `power` | 910104 | 6,027 | 2,331 | 22 | `P34 missed` ×1, `P48 failover` ×2, `P49 late_429` ×6 |
| `mixed` | 910105 | 5,938 | 3,709 | 19 | passed |
| `move` | 910106 | 9,777 | 7,695 | 10 | `P46 waiting` ×2 |
| `disk` | 910107 | 4,912 | 2,179 | 13 | passed |
| `two-disks` | 910108 | 5,419 | 2,210 | 13 | `P49 late_429` ×2 |
| `power` | 910109 | 6,199 | 2,633 | 22 | `P49 late_429` ×4 |
| `mixed` | 910110 | 5,485 | 3,408 | 19 | passed |
| `move` | 910111 | 10,021 | 8,013 | 10 | `P46 waiting` ×2 |
| `disk` | 910112 | 5,046 | 2,239 | 13 | passed |
| `two-disks` | 910113 | 5,744 | 2,533 | 13 | passed |
| `power` | 910114 | 6,264 | 2,493 | 22 | `P34 missed` ×1, `P48 failover` ×2, `P49 late_429` ×6 |
| `mixed` | 910115 | 4,927 | 3,125 | 18 | passed |
| `crash` | 910116 | 4,158 | 1,803 | 16 | `P49 late_429` ×12 |
| `pause` | 910117 | 3,854 | 2,337 | 14 | passed |
| `network` | 910118 | 10,637 | 6,279 | 26 | `P46 waiting` ×2 |
| `rolling` | 910119 | 8,393 | 5,070 | 10 | passed |
| `outage` | 910120 | 3,854 | 1,245 | 7 | `P46 waiting` ×9 |
| `damage` | 910121 | 10,368 | 5,891 | 22 | passed |
| `forms` | 910122 | 4,392 | 1,180 | 4 | `P48 failover` ×4 |
| `commands` | 910123 | 9,252 | 3,511 | 4 | `P49 late_429` ×1 |
| `spy` | 910124 | 6,250 | 5,251 | 3 | passed |
| `replace` | 910125 | 7,242 | 3,897 | 22 | passed |
| `unconfirmed` | 910126 | 3,260 | 2,182 | 4 | `P48 failover` ×2, `P49 late_429` ×1 |
| `zeroed` | 910127 | 3,623 | 2,154 | 4 | `P49 late_429` ×1 |
| `lasting` | 910128 | 8,751 | 2,645 | 3 | `P46 waiting` ×1 |
| `sweeps` | 910129 | 3,776 | 2,441 | 8 | `P48 failover` ×1, `P49 late_429` ×3 |
| `storm` | 910130 | 3,770 | 14,205 | 18 | `P49 missed` ×7, `P50 load_blamed` ×116 |
| `lossy` | 910131 | 6,106 | 3,186 | 3 | passed |
| `large` | 910132 | 1,169 | 739 | 4 | passed |
| `restart` | 910133 | 2,291 | 1,904 | 20 | `P35 late` ×170, `P49 missed` ×2, `P50 load_blamed` ×3 |
| `orphan` | 910134 | 1,440 | 906 | 2 | `vacuous` ×1 |
| `hung` | 910135 | 2,855 | 1,877 | 2 | `P35 late` ×9 |
| `rare-sweep` | 910136 | 2,699 | 1,826 | 12 | `P48 failover` ×1, `P49 late_429` ×1 |
| `slow-link` | 910137 | 1,972 | 1,209 | 1 | passed |
| `garbage` | 910138 | 100 | 466 | 0 | passed |
| `move` | 910139 | 9,165 | 7,402 | 10 | `P46 waiting` ×1 |
| `move` | 910140 | 9,182 | 7,340 | 10 | `P46 waiting` ×2 |
| `move` | 910141 | 9,374 | 7,713 | 10 | `P46 waiting` ×1 |
| `move` | 910142 | 9,241 | 7,236 | 10 | `P46 waiting` ×2 |
| `hung` | 910151 | 3,008 | 1,855 | 2 | passed |
| `hung` | 910152 | 2,972 | 1,816 | 2 | passed |
| `hung` | 910153 | 2,945 | 1,825 | 2 | passed |
| `hung` | 910154 | 3,074 | 1,802 | 2 | passed |
| all 46 | | 255,467 | 164,125 | 487 | 20 passed |

## Earlier runs, at b76bf092

These shared their cores with builds and other fault tests, at a load average of 30 to 113, so they say little about time.
`two-disks` 910003 and `power` 910004 were stopped within 40 s to free their cores, and have no result.

| scenario | seed | acknowledged writes | complete answers | faults | result |
|---|---|---|---|---|---|
| `move` | 910001 | 15,619 | 9,908 | 10 | `P46 waiting` ×1, `P52 busy_elsewhere` ×43 |
| `disk` | 910002 | 10,083 | 2,695 | 13 | `P34 missed` ×3, `P34 no_proof` ×1, `P48 failover` ×12, `P48 recovery` ×2, `P49 late_429` ×36 |
| `mixed` | 910005 | 5,473 | 2,982 | 19 | passed |
| `replace` | 910006 | 7,208 | 3,734 | 22 | passed |
| `forms` | 910007 | 4,218 | 1,142 | 4 | `P48 failover` ×7 |
| `spy` | 910008 | 7,024 | 6,424 | 3 | passed |
| `two-disks` | 910015 | 10,639 | 2,747 | 13 | `P48 failover` ×1, `P48 recovery` ×7, `P49 late_429` ×65, `P52 busy` ×2, `P52 busy_elsewhere` ×7 |
| `power` | 910016 | 6,851 | 2,057 | 22 | `P48 failover` ×5, `P48 recovery` ×4, `P49 late_429` ×65 |
| all 8 | | 67,115 | 31,689 | 106 | 3 passed |

## For comparison, at 8997f7a2

These used that commit's own check, whose settings are close to today's `--tuned`.

| scenario | seed | acknowledged writes | complete answers | faults | result |
|---|---|---|---|---|---|
| `hung` | 910161 | 2,877 | 2,101 | 2 | passed |
| `hung` | 910162 | 2,903 | 2,106 | 2 | `P35 late` ×1, `P49 late_429` ×4 |
| `hung` | 910163 | 2,990 | 2,101 | 2 | passed |
| `hung` | 910164 | 2,939 | 2,071 | 2 | passed |
| all 4 | | 11,709 | 8,379 | 8 | 3 passed |

## The review of the judges

Two changes to the checks were looser than the promises. Both were tightened before the final runs.

- The excuse for a lost first version covered any query that overlapped a move, needed no write, and skipped the checks of time and blame. ae8df462 narrowed it. The earlier judge would have excused the finding in `move` 910101.
- `--as-listed` excused any number of missed deadlines and slow failovers. ecfb6dfa allows 10 and 20 in a run, so a rare hang can still pass CI.

## What the check does not reach

These are promised by the brief, the interface or the documents, and these runs say nothing about them. [The promises](../acceptance/promises.md) names their other tests.

- **Loading (P9, P99, P107).** The check uploads only with `POST /facts/{relation}`. It does not run `sync`, `load`, `import`, `PUT /facts`, a write to several relations by upload, a mapping file or a loader's token.
- **Forgetting and old exports (P109, P110).** It never calls `forget`, and never asks for a version at which a relation was private.
- **Privacy of products (P104, P105).** It checks that no proof shows `uses` or `buys_from`. No member tries to walk upward, and nobody shares a catalogue, upgrades rules or widens an export.
- **Findings (P106, P108).** There is no `portfolio`, waiver, site certificate, equivalent standard or `peerlog audit`. The `Result` column of `upstream` and the verdict's `findings` are not judged.
- **The version at first receipt (P14).** A client sees only that a version lies between the asking and the verdict. The simulation judges the rest.
- **The hard cases of the roll call.** `move` and `replace` have no old, emptied or copied disk in mid-move, no restored authority and no `--go-on-from`.
- **Upgrades.** Every folder is new, so none is opened from store format 3.
- **The relay, learned paths and short logs.** No run on the final code was `--tuned`, and none in CI's five scenarios is.
- **Scenarios not run:** `overload`, `hog`, `strangers`, `hostile` and `saboteur`. Nor was any run with `--workers 3`.
- TLS, JWTs, the console, and the scale of P103.
