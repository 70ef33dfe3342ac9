# The promise check after booking

[The last check](promise-check-after-pulled-walks.md) hardly reached the engine: its largest walk had 85 rows. Two of its scenarios were broken, and none of its late replies was traced.
A model that wrote none of the server mended those gaps, ran [the check](../acceptance/promise-check/README.md) while the engine and [admission](booking.md) were rewritten, and ran it again on the server of 1d27ce6c.
Every run is below, and no seed was run twice. Later changes to the server were not checked.

**The final runs found no wrong answer, lost write or leak. The promise about overload (P49) still does not hold,** above all while nodes start.
An earlier run did find a wrong complete answer, which is mended. CI's own run of `three-copies` found a good token refused after a cut (P81), which ours did not.

## The final runs

The release archive, which is trained, with default settings, `--workers 1` and no `--as-listed`. The sixth column has the number of the nodes' cores, how busy they were, and the share that the nodes took.

| scenario | seed | acknowledged writes | complete answers | faults | cores: busy, with nodes | result |
|---|---|---|---|---|---|---|
| `big-walks` | 930030 | 3,416 | 1,476 | 19 | 3: 98%, 90% | `P48 failover` ×2, `P49 late_429` ×3, `P52 busy_elsewhere` ×2 |
| `mixed` | 940102 | 6,536 | 2,603 | 18 | 7: 99%, 48% | `P49 late_429` ×2 |
| `disk` | 940103 | 5,221 | 1,789 | 13 | 7: 98%, 49% | `P49 late_429` ×2 |
| `two-disks` | 940104 | 5,288 | 1,781 | 13 | 7: 98%, 45% | `P49 late_429` ×5 |
| `power` | 940105 | 5,525 | 1,944 | 22 | 7: 88%, 55% | `P49 late_429` ×9 |
| `three-copies` | 940106 | 7,450 | 2,713 | 10 | 7: 78%, 54% | `P48 failover` ×3, `P49 late_429` ×1, `P52 busy` ×4, `P52 busy_elsewhere` ×17 |
| `upgrade` | 940107 | 10,503 | 5,102 | 11 | 7: 66%, 28% | `P45 incomplete` ×2 |
| `forms` | 940108 | 4,037 | 1,851 | 4 | 6: 54%, 54% | `P49 late_429` ×1 |
| `saboteur` | 940109 | 16,046 | 5,261 | 2 | 6: 96%, 45% | passed |
| `hostile` | 940110 | 8,123 | 6,656 | 2 | 6: 69%, 63% | passed |
| `big-nights` | 940111 | 3,185 | 1,789 | 19 | 6: 51%, 51% | `P48 failover` ×1, `P49 late_429` ×6 |
| all 11 | | 75,330 | 32,965 | 133 | | 2 passed |

All but `forms`, `hostile` and `big-nights` shared their cores with a full CI, which had the higher priority. Halfway through `hostile`, its nodes were moved to cores that `move` was using.
The two large scenarios had 217 complete answers of over 5,000 parts, 91 of them over 40,000. Of their large answers, 29 took more than one attempt.

| scenario | seed | acknowledged writes | complete answers | faults | cores: busy, with nodes | result |
|---|---|---|---|---|---|---|
| `move` | 940201 | 9,840 | 7,525 | 10 | 6: 80%, 63% | passed |
| `move` | 940301 | 9,832 | 7,709 | 10 | 6: 75%, 64% | passed |
| `network` | 940202 | 9,858 | 6,180 | 26 | 6: 65%, 65% | passed |
| `network` | 940302 | 10,396 | 6,615 | 26 | 6: 61%, 62% | passed |
| `overload` | 940203 | 5,228 | 23,192 | 0 | 6: 84%, 84% | `P49 missed` ×1 |
| `overload` | 940303 | 5,202 | 27,599 | 0 | 6: 85%, 85% | `P49 missed` ×1 |
| `storm` | 940204 | 3,418 | 13,478 | 18 | 6: 92%, 92% | `P35 late` ×1, `P49 missed` ×2, `P50 load_blamed` ×2 |
| `storm` | 940304 | 3,602 | 14,383 | 18 | 6: 90%, 90% | `P49 missed` ×1, `P50 load_blamed` ×1 |
| `hog` | 940205 | 3,517 | 22,206 | 0 | 6: 73%, 73% | `P54 bystander` ×6 |
| `hog` | 940305 | 3,489 | 19,882 | 0 | 6: 74%, 74% | passed |
| `lossy` | 940206 | 6,131 | 3,211 | 3 | 6: 67%, 67% | passed |
| `lossy` | 940306 | 5,910 | 2,921 | 3 | 6: 65%, 66% | passed |
| `restart` | 940207 | 1,680 | 1,266 | 20 | 6: 91%, 90% | `P35 late` ×49, `P49 missed` ×2 |
| all 13 | | 78,103 | 156,167 | 134 | | 7 passed |

**Three seeds of each were planned, and there was time only for these.** They ran in a fixed order.

### What failed, and why

| violation | what was seen | cause |
|---|---|---|
| `P49 missed` and `P35 late` in `restart` | 72% and 78% of the admitted queries missed, nearly all by a 429 after the first second. 49 replies were over a second late. Last time it was 95%, 91% and 1,873, on four cores and not six; before that, on six, 74%, 77% and 170 | Ten new JVMs and 600 clients fill the cores. These runs show no gain from booking in the share that misses (B107, B109) |
| the same, and `P50`, in `storm` | With seed 940204, 187 of 5,483 missed around a kill, and 2 of 240 among resets. Its five other crowds had no miss. With 940304, one of 639 missed among resets | Full cores, and a node that starts under the crowd (B109, B110) |
| `P49 missed` in `overload` | At three times the capacity, 2 of 1,948 and 6 of 2,159 missed, where 0.1% may. Ten times the capacity passed, and so did the bursts | The first two were late refusals (B109) |
| `P54 bystander` in `hog` | In one run of two, six queries of other tokens got 429 beside the flood | Not traced. B112 and B210 are marked as mended, so no open bug explains it |
| `P49 late_429` with no crowd | One to nine a run. Those that we read came at or after the deadline, while or just after a node started | The product: `Admissions.review` refuses a held query that is due, if the node seems loaded. It happens on cores that nothing else uses (B109) |
| `P45 incomplete` in `upgrade` | Two local queries with a deadline of 1 s ended with `deadline` | Each was asked of a node in its first second of serving, on one core that the CI shared |
| `P52` in `three-copies` | 21 refusals with no overload. Those that we read were at a node that had just woken, or that was cut off from others | Not settled. Some came in 10 ms, so they look like admission's doing; but that node's one core was shared |
| `P48 failover` | A few queries completed more than 3 s after a fault | Not traced (B120) |

The figure for the cores is a mean. Where there are as many cores as nodes, each node has its own, and a new JVM can fill that one while the mean is low.

## What the large walks found

`big-walks` has 65,000 parts at 42 peers, with certifiers, members' own rules, two long loops and every form but `portfolio-expiring`. Its oracle follows the documents and evaluates no Datalog.
Every write is conditional, so each version has one known state and a complete answer is compared exactly. A peer that the verdict leaves out counts as empty, which catches a certifier that is used and not named.

| found | what |
|---|---|
| B471, mended | **A wrong complete answer.** A maker installed rules during `expiring`, and 86 of its parts became findings |
| B470, mended | A right answer of 44,396 rows ended as incomplete after six attempts, and blamed a member for changing its word |
| [B473](bugs/B473-new-rules-make-a-retry-look-retracted.md), open | The same verdict, when rules change between attempts |
| [B472](bugs/B472-expiring-outgrows-its-memory.md), partly mended | `expiring` ran out of memory on 6,000 parts. No run has shown it since e8a51762 |
| mended in 7b13d250 | `POST /facts?skip_check=…` was always refused, though a refusal told users to send it |

Our own mistakes:

- The oracle was wrong twice. It listed certificates that never held (seed 930001, where the client had two faults as well), and it overlooked one that holds for a single day (930013).
- `big-walks` syncs all the time and by few rows, so it never made a sync that is saved in pieces. `big-nights` does, and counts the hash index files.
- `saboteur` died twice more: its padding had too many pins (930002), and its forged replies did not follow a change to the load note (930024). The second had broken two cases in CI as well.

Neither large scenario is in CI. Each takes three minutes, and none of their runs passed. `selftest.py` spoils their answers in 14 ways, and the judge caught each.

## The earlier runs

Trained builds, with three cores for the nodes, which other work often shared. They say little about time, but two causes showed.
A `waiting` line was late because its response was held back so that it could still become a 429: the head and that line came in one packet. And a burst of 2,000 was booked by CPU alone, so 24 queries lost their memory. Neither showed in the final runs.

| scenario | seed | acknowledged writes | complete answers | faults | cores: busy, with nodes | result |
|---|---|---|---|---|---|---|
| `big-walks` at dec09cb1 | 930001 | 1,823 | 1,181 | 19 |  | `P12 partial` ×3, `P19 format` ×4, `P34 missed` ×1, `P36 refused` ×25,099, `P38 stuck` ×1, `P48 failover` ×1, `P49 late_429` ×6, `P52 busy_elsewhere` ×2, `vacuous` ×7 |
| `saboteur` at dec09cb1 | 930002 | 5,147 | 2,088 | 2 |  | `P49 late_429` ×3, `checker` ×2, `vacuous` ×6 |
| `big-walks` at dec09cb1 | 930003 | 3,473 | 1,390 | 19 |  | `P33 blame` ×1, `P35 late` ×5, `P48 failover` ×3, `P49 late_429` ×24, `P52 busy` ×2, `P52 busy_elsewhere` ×4, `vacuous` ×2 |
| `saboteur` at dec09cb1 | 930004 | 12,359 | 5,012 | 2 | 3: 83%, 56% | `P49 late_429` ×17 |
| `hostile` at dec09cb1 | 930005 | 9,308 | 5,375 | 2 | 3: 98%, 75% | passed |
| `big-walks` at dec09cb1 | 930006 | 3,523 | 1,446 | 19 | 3: 97%, 73% | `P33 blame` ×1, `P34 missed` ×2, `P48 failover` ×2, `P49 late_429` ×24, `P74 expiring` ×1 |
| `network` at dec09cb1 | 930007 | 12,698 | 4,689 | 26 | 3: 99%, 61% | `P34 missed` ×2, `P46 waiting` ×4, `P52 busy` ×2, `P52 busy_elsewhere` ×6 |
| `big-walks` at 93e7812b | 930012 | 3,148 | 1,530 | 19 | 3: 94%, 93% | `P50 load_blamed` ×1, `P52 busy_elsewhere` ×1 |
| `big-walks` `--workers 3` at 183ffd45 | 930013 | 3,047 | 1,746 | 19 | 3: 97%, 96% | `P49 late_429` ×2, `P50 load_blamed` ×2, `P74 expiring` ×1 |
| `big-walks` `--nodes 10 --tuned` at 6be15c4b | 930014 | 3,438 | 1,359 | 19 | 3: 96%, 96% | `P48 failover` ×1, `P49 late_429` ×6, `P52 busy_elsewhere` ×1 |
| `big-walks` `--workers 2 --tuned` at 770c7098 | 930015 | 3,199 | 1,647 | 19 | 3: 96%, 96% | `P48 failover` ×3, `P49 late_429` ×1, `P52 busy` ×1 |
| `network` at a draft of booking | 930016 | 9,349 | 4,353 | 26 | 3: 89%, 87% | `P46 waiting` ×4, `P52 busy` ×1 |
| `overload` at a draft of booking | 930017 | 4,816 | 12,103 | 0 | 3: 96%, 95% | `P49 missed` ×1 |
| `big-walks` at a draft of booking | 930018 | 3,103 | 1,467 | 19 | 3: 95%, 94% | `P49 late_429` ×2, `P50 load_blamed` ×1 |
| `big-walks` `--workers 2 --tuned` at 8218f7fa | 930019 | 3,094 | 1,644 | 19 | 3: 96%, 95% | `P49 late_429` ×2, `P50 load_blamed` ×2 |
| `big-walks` at b5c5aef5 | 930020 | 3,037 | 1,489 | 19 | 3: 94%, 94% | `P50 load_blamed` ×3 |
| `big-nights` at b5c5aef5 | 930021 | 3,309 | 1,556 | 19 | 3: 99%, 80% | `P34 missed` ×2, `P48 failover` ×5, `P49 late_429` ×11, `P52 busy_elsewhere` ×1 |
| `big-walks` `--nodes 10 --tuned` at 85f5b8e7 | 930022 | 3,950 | 1,371 | 19 | 3: 100%, 86% | `P34 missed` ×3, `P48 failover` ×1, `P49 late_429` ×14, `P52 busy_elsewhere` ×15 |
| `three-copies` at c1298d78 | 930023 | 8,527 | 2,890 | 10 | 3: 99%, 82% | `P2 write_stopped` ×4, `P34 missed` ×4, `P48 failover` ×4, `P49 late_429` ×13 |
| `saboteur` at c1298d78 | 930024 | 433 | 128 | 2 | 3: 100%, 79% | `checker` ×2, `vacuous` ×17 |
| `move` at c1298d78 | 930025 | 17,647 | 11,285 | 10 | 3: 97%, 67% | `P34 missed` ×2, `P34 no_proof` ×1, `P52 busy_elsewhere` ×59 |
| `saboteur` at dcc3cd01 | 930026 | 15,083 | 5,279 | 2 | 3: 97%, 83% | passed |
| `two-disks` at dcc3cd01 | 930027 | 5,899 | 1,897 | 13 | 3: 100%, 77% | `P34 missed` ×1, `P35 late` ×3, `P48 recovery` ×3, `P49 late_429` ×44 |
| `big-nights` `--workers 3` at 826c17fb | 930028 | 3,259 | 1,624 | 19 | 3: 99%, 87% | `P34 missed` ×2, `P48 failover` ×1, `P49 late_429` ×7 |
| `big-walks` at 826c17fb, mostly `expiring` | 930029 | 3,959 | 1,128 | 19 | 3: 99%, 65% | `P33 blame` ×2, `P34 missed` ×12, `P35 late` ×3, `P48 failover` ×11, `P48 recovery` ×1, `P49 late_429` ×54, `P52 busy` ×3, `P52 busy_elsewhere` ×73, `vacuous` ×2 |
| all 25 | | 146,628 | 75,677 | 361 | | 2 passed |

## Changed tests

Changes to existing assertions were read. One test is not wholly as strict: `LoadTest`, which now judges rates.
It is stricter for light loads and full links. But goodput had to be 90% of the peak in each run, and now only the mean must be, with a floor of 85% for each. A surge has no floor for each run.
The bound for 400 nodes with loss was lowered after it failed, and the full one is an expected failure, as it was before. On [seeds that were not tuned on](booking.md#on-seeds-that-were-not-tuned-on), 5 of its 46 cases failed.
Nobody else has read our own changes to `hostile`, `saboteur` and the oracle.

## What the check still does not reach

- A slow network, more than ten nodes, or nodes on different hosts. So no reply is compressed, and nothing that begins above 16 or 48 nodes is tried.
- Forged tickets and bookings; units; a buyer's word for a non-member; a maker's own rules for `source` or `evidence`.
- Three copies with power cuts, damaged files, moves or an upgrade; a real later release; signed records, the monitor and the clients.
- No final run was `--tuned` or had more than one worker, and the scenarios that are not in the tables were not run.
