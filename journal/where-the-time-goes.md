# Where the time goes at full size

## The questions

These were written before the machines were borrowed. [The last run](pulled-walks-at-full-size.md) did not record what each machine did, and its night was not traced.

1. Of a cold audit's wait at 40 ms, how much is round trips, and how much is computing or queueing? Which machines fill first, and with what?
2. Which machines finish a load and a night last, and why?
3. What do visits, probes and one walk for the night change, on the same machines and data?

One machine can't answer these: it has no slow hosts, its packets are cheap, and its facts fit in memory. A smaller cluster hides the fan-out.

## The run

400 virtual machines held 8 billion facts, on a new seed (71803). The 20 largest suppliers had four cores, and the others one core and 4 GiB. Members were 40 ms apart, with packets of 1,500 bytes, and wrote 1,000 times a second.
Six more machines asked the `upstream` form, with a deadline of 10 s. The settings were the defaults, the standard rules were those of the first build, and no JVM was trained.
Each figure is **one run,** of 30 or 40 s by day. Every complete answer was checked, and none was wrong. [The raw tables](results/scale/400-machines-time.md) have every step.

The work had been chosen before this table existed, from a model and from the last run. So the table judges that choice, and says what comes next.

| build | steps in the raw tables | has |
|---|---|---|
| 6faa4256 | no prefix | 0.3.0's walk, and writes that do not scan |
| 1f8e4d89 | `b2-` | also [probes](probes.md), [one table](one-table.md), [carried notes](witnesses.md#carried-notes), and [B2440](bugs/B2440-times-of-writing-take-half-the-cpu.md) mended |
| 14871a85 with c0f55399 | `b3-` | also [visits with no state](stateless-visits.md) |
| 1fb61f3b | `b4-`, and `w4-` once warm | also [a portfolio as one walk](paged-tables.md), and avoidance of a backlog |

## The table

The load is of the first build, and the rest of the last. Shares are of the mean machine's cores, from the kernel's counters, until 90% had finished.
*Computing* is the node's process with its system calls. *Sending* is all else that ran, nearly all of it the tunnel that is these machines' network. *Withheld* is what the host took.

| phase | took | the limit | half; 90%; last | computing | sending | disk | withheld | waiting | why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| the load | 1,086 s | 90 s | 271; 612; 1,086 s | 45% | 10% | 0.1% | 5% | 40%, having finished | More work: 40 million facts and a neighbour's copy on one core, against 15 million at a typical peer. Those machines were never idle |
| a new audit, at 50 a second | 0.43 s; slowest 1% from 1.5 | 0.18; 0.28 s | 0.43; 0.83; 6.9 s | 11% | 12% | 0.4% | 3% | 74%, for requests and round trips | More work: 15,000 rows at their median, and 13 of 15 met a loop |
| the same at 200 a second | 0.56 s; slowest 1% from 1.8 | 0.18; 0.28 s | 0.56; 1.09; 9.1 s, and 8 of 7,982 refused | 13% | 17% | 0.3% | 4% | 66%, the same | More work: 28,000 rows. Eight of 80 were asked at one machine that had 61% withheld |
| the same at 600 a second | 241 a second served | 1,100 | 1.6; 3.7; 7.5 s, of those served | 15% | 20% | 0.3% | 3% | 62%, for a few full machines | The largest one-core suppliers were 2 to 11% idle, and so were the machines with most withheld |
| 42 portfolios at once | 84 s | 10 s | 52; 72; 84 s | 12% | 13% | 0.3% | 3% | 72%, for the origins | More work at one-core origins, which were 9 to 17% idle. The last had 1.7 million rows |
| all 400 portfolios, beside 200 audits a second for 600 s | **2 of 400 in 900 s** | 60 s | not reached | 24% | 25% | 0.2% | 7% | 44%, for about ten suppliers | The largest one-core suppliers were never idle. A third of their core went to the node, 41% to the tunnel and 22% to the host |

**How the limits were counted.**

- *An audit* takes 20 ms for each level of its bill and one more, since calls could go straight from supplier to supplier. Known loops add none, so we count at most 12 levels. Each row adds the floor of 0.4 µs. The rate is a model's, for these machines' packets and slowest hosts.
- *The load:* the largest one-core machine takes two copies of 44 million facts, at a guessed 1 µs to parse, sort and write each.
- *The night* needs 1.7 billion dossiers, of which the largest one-core supplier gives about 15 million. They are 6 s at 0.4 µs, 25 s in the tunnel at 63 bytes each and 300 Mbit/s, and about 25 s for first reads from disk. A portfolio's origin takes 4.3 million: 2 s, and 7 s in the tunnel.

So a typical audit is 2.4 to 3.1 times its limit, and the slowest 1% are 5 to 6 times theirs. The rate is a fifth of the limit, and the night is over 15 times.

## What each build gave

Cells are the share served, and the p50 and p99 of all requests in seconds. A dash means that too many missed. Each build had a minute or more of warm-up, but for the fourth line.

| | new, 50 a second | new, 200 | usual subjects, 200 | served of 600 a second |
|---|---|---|---|---|
| 6faa4256 | 86%; 2.4, – | 25% | 32% | 67 |
| with probes | all; 0.44, 2.7 | 71%; 1.8, – | 86%; 1.4, – | 187 |
| with visits | all; 0.41, 1.25 | 93%; 0.78, – | all; 0.57, 1.8 | 262 |
| 1fb61f3b, just after a restart of all | | 35% | 84%; 1.5, – | 212 |
| the same, 20 minutes later | all; 0.43, 1.5 | 99.9%; 0.56, 1.8 | all; 0.54, 1.8 | 241 |

The builds ran in this order, once each, so **time is mixed up with them.** The first ran while four suppliers were still building hash indexes, which took 39% of one's CPU. Probes had found 56% of the loops' links a minute after they began, and nearly all of the 8.5 million within six.
The last line's subjects were new, but 86% of its lookups hit the suppliers' caches, probably because the night had filled them. With visits and 39% hits, 7% were refused. Avoidance of a backlog showed no gain that these runs could separate.

## What stands in the way

1. **About ten machines bound both the rate and the night.** They are the largest suppliers that have one core. The benchmark places each copy on the next largest supplier's machine, so their partners are as full as they are, while the mean machine is over half idle. Their reads must be spread, or they must send fewer packets.
2. **A slow supplier breaks everyone's visits into crumbs.** Its replies trickle in, and each origin sends what they name on after a second. In the night's last minutes the nodes answered 49,000 visits a second, of 15 lookups each, and a full supplier managed about 20,000 lookups a second.
   42 portfolios alone made as many lookups a second as all 400 beside the audits, with a fifth of the frames. A long walk should wait for fuller visits while its slowest supplier is far behind.
3. **The night sets off mappings of loops,** 6,400 a second against 40 by day. Paths then took 52,000 frames a second, a third of all once the audits had stopped, and busy nodes dropped about 100,000 probes a second. A long walk's visits should set off none.
4. **The tunnel costs more than the node:** 17% of a core against 13% by day, and 41% against 34% at a full supplier. An audit took about 1,000 frames here, counting all but those for paths, against a floor of 250.
5. **A cold JVM halves the rate for minutes.** The compiler took 16% of the mean machine after a restart, and still 6% two minutes later.
6. The machines wrote 180 to 340 MB a second in all, also with no writes of facts. We don't know what.

Beside the night, 85% of 119,066 audits were complete, with a median of 1.6 s. 183 admitted ones missed their deadline, and 7 ended with `limit`. None of the portfolios was refused, and no machine was lost.

## Our mistakes

- The night had 900 s, and not the goal's 1,200. So we know only that the first two took 861 and 883 s. It also began three minutes after a restart.
- The last build's warm-up did not run, since its drivers started before the nodes served.
- We held the machines for 80 minutes, to try each build as it came.
