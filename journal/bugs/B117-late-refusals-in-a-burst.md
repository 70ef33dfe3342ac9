# B117: refusals come long after their deadlines, and the load simulation could not see it

- Status: mended
- Promises: P35
- Tests: AdmissionTickerTest, LoadTest

## How it showed

In a simulated burst that can't fit, 49 replies came over a second after their deadline, the last after 14.6 s. The simulation has no HTTP timer, so this is evidence about `AdmissionQueue` alone. This breaks P35 of [the promises](../../acceptance/promises.md).

## Cause

Admission ticked between a worker's turns, and in that burst some turns take seconds. A query that had not started had no other timer.
`LoadedAudit` threw when a reply was late, but a refusal ends inside a future, which swallowed the error.

## Fix

Admission has a thread of its own (`AdmissionTicker`), and workers no longer tick it. The simulation follows: a node ticks inside a long turn, and knows how long a request has lain unread, as it does on Linux.
`LoadedCluster.finish` now checks the time of every reply, in every scenario.

## Test

`AdmissionTickerTest`, and `LoadTest.andEveryRefusalToo`. With the ticks between turns, the last reply of that burst came after 12.7 s. It now comes after 10.0 s.

## Cost

One more thread, which wakes 40 times a second until a node has had no query for 10 s.
