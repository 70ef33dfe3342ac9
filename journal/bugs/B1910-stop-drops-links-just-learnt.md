# B1910: a node that stops drops the links that it has just learnt

- Status: mended
- Promises: P134
- Tests: LoopHopsTest, LongLoopIT

## How it showed

CI failed once in `LongLoopIT`: after a restart, the audit at p44 took 21 hops, where 20 are allowed and 7 to 11 are usual. No answer was wrong.

## Cause

The first guess was a race, on cold nodes, between the real chain and the checks of its links. But one cluster took 17 to 21 hops in each of six restarts, and two others 9 to 11. So the cause was in `data/paths`.
In the slow cluster, the node that was stopped first lacked five of its links. Each missing link costs about two hops.

A candidate becomes a link only once it has heard nothing for 500 ms. The news goes round a loop backwards, so the links settle one after another. The test goes on as soon as an audit takes 20 hops, when a dozen may still be waiting.
It then stops the nodes, and `Engine.stop` dropped those candidates. `engine.path`, `HintsFile` and the test were as in 0.2.0, so that release has the same fault.

## Fix

`Mapper.stop` makes links of all the candidates that are waiting to settle, before the file is saved. Their replicas get no copy, since the links to other nodes have closed by then. That costs only time, after a failover.

The test's steps were repeated with no pause between audits, and with all three nodes told to stop at once, on three or four cores of a busy machine:

| | restarts | with links missing from the files | most hops afterwards |
|---|---|---|---|
| before | 20 | 14 | 13 |
| after | 16 | 0 | 13 |

No more than four links went missing in those runs. Of 61 restarts of newly taught loops before the fix, none went over the limit, and only the cluster above came near it. So the figures show the cause gone, and not a lower rate of failures.

## Test

`LoopHopsTest.nodesThatStopKeepWhatTheyHaveJustLearnt` reads no clock. Without the fix it takes 28 steps, where 14 are allowed. `LongLoopIT` is unchanged.
