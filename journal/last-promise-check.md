# The last promise check

A model that wrote none of the server listed the promises again, reviewed the changed tests, and ran [the check](../acceptance/promise-check/README.md) on **87078737**. Every run is below, and no seed was run twice.
The next commit, b0d672ae, only moves one record to a file of its own. Nothing later was checked.

**No run found a lost write, a wrong answer or a leak. Seven of the 21 final runs failed,** for late replies and refusals. The promise about overload (P49) still fails in `storm` and `restart`.

**The check is smaller than planned.** It had 13 minutes of the machine, and not 30. Of the seven load scenarios, which were to have three seeds each, four had two and three had one.

## The final runs

The release archive, which is trained, with default settings, `--workers 1` and no `--as-listed`. Four runs went at a time, each on eight cores of its own, of which the nodes had six.
A short build shared four cores with `overload` and the first `storm`. The seeds that are missing belong to runs that did not fit.

| scenario | seed | acknowledged writes | complete answers | incomplete | faults | cores busy | result |
|---|---|---|---|---|---|---|---|
| `upgrade` | 950000 | 10,841 | 6,473 | 0 | 11 | 37% | passed |
| `big-walks` | 950001 | 3,212 | 1,824 | 14 | 19 | 54% | `P49 late_429` ×1, `vacuous` ×1 |
| `three-copies` | 950002 | 7,450 | 3,167 | 19 | 10 | 58% | `P34 no_proof` ×1, `P48 failover` ×3, `P52 busy` ×1 |
| `power` | 950003 | 5,743 | 2,443 | 25 | 22 | 67% | passed |
| `mixed` | 950004 | 5,118 | 2,464 | 12 | 19 | 84% | passed |
| `move` | 950005 | 10,093 | 7,897 | 33 | 10 | 80% | passed |
| `disk` | 950006 | 3,836 | 1,766 | 46 | 13 | 88% | passed |
| `origins` | 950007 | 5,148 | 2,785 | 54 | 20 | 64% | passed |
| `big-nights` | 950008 | 3,268 | 1,787 | 41 | 19 | 53% | `P48 failover` ×2, `P49 late_429` ×2 |
| `two-disks` | 950009 | 4,750 | 2,102 | 13 | 13 | 60% | passed |
| `overload` | 950010 | 5,273 | 24,579 | 0 | 0 | 87% | passed |
| `storm` | 950011 | 3,615 | 13,631 | 17 | 18 | 93% | `P49 missed` ×1, `P50 load_blamed` ×1 |
| `restart` | 950012 | 1,745 | 1,383 | 0 | 20 | 94% | `P49 missed` ×2 |
| `hog` | 950013 | 3,547 | 17,053 | 0 | 0 | 75% | passed |
| `lossy` | 950014 | 6,189 | 3,221 | 23 | 3 | 69% | passed |
| `move` | 950015 | 9,800 | 7,563 | 24 | 10 | 79% | passed |
| `network` | 950016 | 10,693 | 6,557 | 72 | 26 | 67% | passed |
| `storm` | 950018 | 3,577 | 12,359 | 11 | 18 | 93% | `P49 missed` ×1 |
| `restart` | 950019 | 1,707 | 991 | 0 | 20 | 94% | `P49 missed` ×1 |
| `lossy` | 950021 | 5,989 | 2,866 | 28 | 3 | 67% | passed |
| `forms` | 950033 | 3,966 | 1,980 | 41 | 4 | 56% | passed |
| all 21 | | 115,560 | 124,891 | 473 | 278 | | 14 passed |

Of the complete answers, 254 had over 5,000 parts, and 101 over 40,000. The runs had 260 syncs, 16 moves, 6 upgraded nodes, and 17 power cuts that lost unsynced data. A revoked token was refused 13,706 times, and never taken.

### What failed

| where | what was seen | cause |
|---|---|---|
| `restart` | In four restarts, 5 of 173, 48 of 329, 20 of 89 and 0 of 103 admitted queries missed: 11% in all, where [the last check](promise-check-after-booking.md) had 72 and 78%. Each was a 429 within 1.92 s. No reply was over a second late. Over 98% of the crowd's replies were refusals | Ten new JVMs and 600 clients fill the cores (B109) |
| `storm` | With 950011, one of 614 ended with `deadline` among resets. With 950018, 14 of 716 got 429 after at most 1.2 s, in the first crowd, which has no fault. The other twelve crowds had no miss | Full cores (B110, B109) |
| `P49 late_429` in the large walks | Three queries, with no crowd. The two in `big-nights` were at a node that was starting | B109 |
| `P48 failover`, `P52 busy` | Five queries took just over 3 s beside a node that was starting, and one was refused at a node that had just woken | [B571](bugs/B571-returning-node-slows-light-queries.md), new and not traced |
| `P34 no_proof` in `three-copies` | A replica that was cut off from its primary answered a proof with 503 | P114 allows that, so the judge seems too strict for proofs. We left it as it is |
| `vacuous` in `big-walks` | None of its large answers was incomplete, where two must be. `big-nights` had three | The run shows nothing about such answers |

### One token's flood

One run of `hog`, seed 950013, on ten one-worker nodes that shared six cores. A cell has the other tokens' queries, how many got 429, and the p99 of the rest in ms.
"Alone" is only the pauses of 3 s after each flood. At the flooded node there are so few queries that p99 is the slowest, or the next.

| asked at | alone | beside 600 clients' audits | beside 8 clients' costly queries |
|---|---|---|---|
| the flooded node | 29; 0; 10 | 80; 0; 694 | 115; 0; 185 |
| other nodes | 299; 0; 25 | 819; 0; 110 | 956; 0; 116 |

No other token got 429, which meets that goal. **The goal of a p99 within 300 ms of its own is missed** at the flooded node beside the audits, and met in the other three cases.

## The earlier runs

These tried whether the scenarios still work. Nodes and clients shared two cores, so they say nothing about time. The first three in the table ran on 8fa24adf, and the rest on d2eccc7f.

| scenario | seed | acknowledged writes | complete answers | incomplete | faults | cores busy | result |
|---|---|---|---|---|---|---|---|
| `origins --nodes 6` | 949003 | 4,167 | 1,395 | 80 | 20 | 90% | `P34 missed` ×1, `P34 no_proof` ×1, `P49 late_429` ×3, `P52 busy` ×37, `P52 busy_elsewhere` ×12 |
| `big-walks --seconds 0` | 949004 | 4,127 | 1,104 | 109 | 19 | 99% | `P34 missed` ×9, `P35 late` ×1, `P48 failover` ×5, `P48 recovery` ×2, `P49 late_429` ×34, `P52 busy` ×12, `P52 busy_elsewhere` ×48, `vacuous` ×1 |
| `saboteur` | 949005 | 21,381 | 6,575 | 369 | 2 | 92% | `P48 failover` ×2, `P49 late_429` ×25 |
| `spy --nodes 10` | 949006 | 16,580 | 5,828 | 55 | 3 | 99% | `P34 missed` ×1, `P48 failover` ×4, `P49 late_429` ×34, `P52 busy_elsewhere` ×16 |
| `replace --nodes 10` | 949007 | 13,886 | 3,584 | 65 | 22 | 100% | `P33 blame` ×3, `P33 stranger` ×2, `P34 missed` ×55, `P34 no_proof` ×1, `P35 late` ×9, `P48 failover` ×59, `P49 late_429` ×96, `P52 busy` ×3, `P52 busy_elsewhere` ×146 |
| `hostile` | 949008 | | | | | | no verdict |

We ended `hostile` after six minutes, for want of the cores. `replace` found [B570](bugs/B570-replaced-node-names-a-number.md), a verdict that names a number. Its three `P33 blame` named peers that had one copy left, on full cores, and were not traced.

`origins` is new. The judge had always tested the rows of incomplete answers, but few came from a paused origin, and it did not ask for their versions.
Its first draft, on an earlier server (seed 949001; `P52` ×37), asked 16 queries at once, and most were refused. So it now asks four, which wait for an absent peer.
On that same server (949002; `P13 unversioned` ×5, `P52` ×8), it then showed [B500](bugs/B500-rows-without-their-versions.md), which was mended before 949003. `selftest.py` spoils it in two ways, and the judge caught both.

## The documents

[The list](../acceptance/promises.md) lacked seven things that the manual promises, which now stand in P19, P45, P73, P75, P99, P108 and P110. It also lacked two weakenings, of P41 and P81, and others cited words that the manual has dropped.
One thing that the interface promises is not built: an answer can't say when each member last loaded its data. The limits now say so, and it has no test.

## Changed tests

We read the edits to existing tests that nobody else had read. All but two are as strict, or stricter.

- The model of three copies was narrowed after a seed failed: it loses one disk at a time, and not two. The manual promises only one.
- CI leaves the promise check out on four or five cores, after `three-copies` failed twice on four.

The simulation's check for leaks now lets frames that are under way arrive, and still finds both planted bugs about `Finish`. The planted bug that was dropped, because no seed caught it, fails `ReplicaReadsTest`. The other 99 match the source, and were not run.

## What this check did not reach

- On the final commit: hostile members, bad requests, `damage`, `replace`, and every other scenario that is not in the first table. So "no leak" rests there on proofs, logs and tokens.
- `--tuned`, or more than one worker.
- A slow network, more than ten nodes, or nodes on different hosts.
- Three copies with power cuts, moves or an upgrade; a real later release; signed records, the monitor and the clients.
