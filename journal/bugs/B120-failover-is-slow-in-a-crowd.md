# B120: with 2,000 queries in flight, failover takes over 3 s

- Status: open
- Promises: P48
- Tests: promises/failover_is_slow_in_a_crowd.py
- Kind: overload
- Symptom: With 2,000 queries in flight on few cores, failover takes over 3 s, as many of those queries do with no fault.
- Workaround: Allow deadlines of 10 s or more.

## How it showed

On 7 cores, 3,178 of 9,821 queries took over 3 s, and the slowest took 6.95 s. On an idle machine of 32 cores the same test has passed, so it may be only capacity. This breaks P48 of [the promises](../../acceptance/promises.md).

## Cause

The time goes to the work that has been admitted, and little of it to the fault. The test's 2,400 clients never rest and allow 30 s, so admission keeps as many queries as will finish within that.
On few cores those take well over 3 s with no fault at all. Nothing is promoted at a failover, since either copy answers.

We ran the test's cluster and crowd on four cores of a busy machine, three times with no fault and once each with a pause and a kill. About 400 to 700 admitted queries were in flight, and 50 to 180 ended in a second.
The first of the three crowds met the coldest nodes. Each column is one run.

| | as it is | a suspicion only after 2 s | admission takes each deadline for 3 s |
|---|---|---|---|
| no fault: the slowest query | 16.4, 11.0, 8.4 s | 15.0, 9.5, 12.3 s | 9.1, 3.3, 4.0 s |
| no fault: the share that took over 3 s | 65, 52, 47% | 66, 50, 58% | 31, 1, 2% |
| no fault: queries that started over | 250, 162, 108 | none | 12, 0, 0 |
| no fault: complete answers | 991, 1,405, 1,831 | 1,074, 1,925, 1,724 | 561, 1,061, 854 |
| the slowest, counted from a pause | 8.0 s | 10.8 s | 3.04 s |
| the slowest, counted from a kill | 12.2 s | 9.6 s | 5.0 s |

## Fix

None was found. The table's last two columns are the attempts.

- **Fewer false suspicions.** Starved nodes suspect each other, and up to a quarter of the queries start over with no fault. A longer suspicion ended that, but the queries were no faster.
- **Admitting only what will end in 3 s** helped most, and still missed the bound at both faults. It answered a quarter to a half fewer queries, and refused many that would have met their deadlines. So it was not kept.

Replaying only the lost part of a query can't be enough either, because the crowd misses the bound when nothing is lost. [Earlier timings](../failover.md) put detection at 0.6 s, and the work that is done again at 0.25 to 0.4 s on 32 cores.
The promise holds while the same load is answered well within 3 s with no fault. For 2,400 clients that never rest, that takes well over 800 answers a second.

## Test

`acceptance/cases/run.py B120` runs `promises/failover_is_slow_in_a_crowd.py`, which CI expects to fail. It runs `tools/faults timed`, to which CI gives eight cores.

## Cost

None, since nothing has changed.
