# The baseline, and the first comparison

**The baseline is `1041ee2`:** plain dQSQ, the first commit on which a whole cluster passed the core checks. To measure against it:

```sh
git worktree add ../baseline 1041ee2
PEERLOG=../baseline/peerlog tools/bench run ...
```

Beside it here are `74e2e44`, which forwards tail calls but has had no work on speed, and PostgreSQL 15.

**Trust the counts, not the times.** The machine's 32 cores were shared with builds and tests, at a load average of 30 to 90.
PostgreSQL took about 9 µs of CPU for each fact needed, against 4 µs in an earlier trial on a similar graph. The runs are short (220 to 350 audits, so p99 rests
on 3 or 4), far below the target's rates, and on the seed used for development, and the JVMs were still compiling. All of them must be
repeated on an idle machine. Every complete answer was checked, and none was wrong.

## The main job

400 peers, 20 million facts and 12 nodes on one machine, so 67 copies share a process; each system held to the same 4 cores.
The last two systems ran alternately, and the baseline afterwards. The first run of each Peerlog had a 70 s warm-up, and the others 5 s.

```sh
tools/bench up DIR --cpus 28-31
tools/bench run --in DIR --warm-up 70 --warm-up-rate 10 --rate 10 --seconds 20 --writes 100 --deadline 10 --stream 11
```

| system | stream | p50 ms | p99 ms | missed the deadline | CPU ms for each audit | tuples shipped / facts needed |
|---|---|---|---|---|---|---|
| baseline | 11 | 2,935 | miss | 38 of 224 | 536 | 2.5 |
| baseline | 12 | 1,032 | miss | 3 of 219 | 337 | 2.9 |
| `74e2e44` | 11 | 605 | 4,833 | 0 | 404 | 1.31 |
| `74e2e44` | 12 | 133 | 1,442 | 0 | 269 | 1.31 |
| `74e2e44` | 13 | 109 | 2,578 | 0 | 251 | 1.31 |
| PostgreSQL | 11 | 30 | 1,216 | 0 | 113 | |
| PostgreSQL | 12 | 42 | 902 | 0 | 112 | |
| PostgreSQL | 13 | 37 | 2,095 | 0 | 155 | |

The baseline's ratio leaves out its misses, which were its largest audits; on one of 62,552 rows (at 2 million facts) it was 5.8.
`facts_read` was 1.03 times the facts needed throughout. The baseline loaded the 20 million facts, replicated, in 31 s on 8 cores.

Small: `--peers 40 --facts 1e6 --nodes 3 --cpus 28-31 --warm-up 25 --warm-up-rate 15 --rate 15 --seconds 20 --writes 100 --deadline 10 --stream 1`, once each.

| system | p50 ms | p99 ms | CPU ms for each audit | messages | bytes | tuples shipped / facts needed |
|---|---|---|---|---|---|---|
| baseline | 148 | 5,490 | 180 | 2,317 | 572,311 | 3.55 |
| `74e2e44` | 73 | 760 | 94 | 969 | 177,975 | 1.30 |
| PostgreSQL | 28 | 665 | 61 | | | |

## The guards

`tools/bench guards --in DIR --warm-up 0 --writes 0 --repeats 1` at the larger setting: one question of each kind. The baseline had
8 cores and a 5 s deadline. At 2 million facts and with two minutes, the same seven ended as `limit`.

| guard | rows | baseline: shipped | `74e2e44`: read, shipped | messages | ms | PostgreSQL ms |
|---|---|---|---|---|---|---|
| audit | 3,515 | 3.50 | 1.03, 1.32 | 3,889 | 679 | 478 |
| where-used | 184,283 | miss | 0.62, 0.62 | 99,953 | 9,934 | 4,236 |
| tainted | 7,039 | miss | 0.90, 0.42 | 11,422 | 3,851 | 2,082 |
| clean | 2,961 | miss | 0.90, 0.42 | 11,659 | 2,929 | 1,708 |
| common | 957 | miss | 0.38, 0.69 | 6,758 | 223 | 150 |
| only-in-one | 2,558 | miss | 0.38, 0.69 | 6,497 | 219 | 191 |
| counts | 3 | 2.82 | 1.00, 1.09 | 3,128 | 375 | 162 |
| ring | 20,000 | miss | 1.04, 1.16 | 382 | 374 | 314 |
| braid | 20,000 | miss | 1.03, 1.62 | 317 | 433 | 220 |
| left-recursive | 3,515 | 1.46 | 1.03, 1.46 | 3,554 | 299 | 109 |

`DataMovedIT` holds the bound of 2 for all ten, and plain dQSQ fails it on all but the last.

## What these runs show

- **Peerlog is behind PostgreSQL:** 1.5 to 3.6 times the CPU for each audit, and a worse p99 in every pair of runs. Three guards took more
  than twice as long.
- **Messages.** With 400 peers an audit sends about three messages for every four rows, so batches are tiny.
- **Writes.** On the baseline, 1,000 writes a second and no audits took 5.9 cores; PostgreSQL, with no replica, took 0.75.
- **A cold start breaks the promise on overload.** In `74e2e44`'s warm-up at 10 audits a second, 309 of 683 were refused, and 133 more
  were admitted and then missed their 10 s deadline.
- **A burst on new TLS connections** went badly: of 2,000 audits on a small cluster, 1,748 had no verdict 2 s after their deadline, and
  none was refused. The driver shared the nodes' 4 cores, so the cause is not settled. With connections made beforehand, the driver on
  other cores and a warm-up, 770 were refused and the rest were on time. `burst --cold` measures the first case.
- **The comparisons of two airframes are not flat.** From 519 facts needed to 214,629, `facts_read` goes from 0.39 to 0.56 of them, where
  the test allows a rise of a quarter. The large pair shares 28,035 sources, which are probably walked once for each airframe.
  `DataMovedIT` leaves these two out of its test of flatness until that is fixed.

## Making the rival fair

The first SQL for `tainted` and `clean` ran past 30 s: the planner expected 21 million rows from the recursion, so it would not hash them.
Passing them through an array brought it to 2 s. An audit is now about 2.3 index lookups for each row, and nothing is scanned.
Looking each source up in `part`, as Peerlog's rules must, was a third lookup; a foreign key makes it needless, so it was dropped.
Writes clear the visibility map: at 1,000 a second, half of one audit's certificate lookups went on to the heap, despite an eager autovacuum.
The pool's size (four connections a core) was chosen by reasoning, and [later measured](results/one-machine/first-engine.md). Huge pages were not used.

The driver digests 17 million rows a second on one core.
