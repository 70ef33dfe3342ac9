# B119: at ten times overload, goodput can fall below half of the capacity

- Status: open
- Promises: P52
- Tests: LoadTest, promises/goodput_falls_in_an_overload.py
- Kind: overload
- Symptom: In a tenfold overload, the work done can fall below half of the capacity.
- Workaround: Limit how many queries each client has in flight, and honour `Retry-After`.

## How it showed

That was one run of the promise check's `overload` scenario, which demands half. This breaks P52 of [the promises](../../acceptance/promises.md).

## Cause

A refusal takes CPU on the cores that the admitted queries need. A later run of the check, on a very busy machine, completed 44%, and we then measured two nodes that shared one core.
Each figure is 10 s at ten times the rate that eight patient clients had just reached, with deadlines of 2 to 10 s. The machine was busy, and that rate understates the capacity while the code is being compiled.

| parts in an audit | capacity, a second | completed, as a share of that | the event loops' share of the core | the optimising compiler's |
|---|---|---|---|---|
| 5,460, in the nodes' first overloads | 169 | 51%, 35% | 31% | 28% |
| 5,460, later | 166 | 83%, 77% | 29% | 3% to 8% |
| 21,844, later | 55 | 54%, 62% | 19% | under 3% |
| 340, after two earlier overloads | 1,065 | 47%, 64% | about half | 7% to 11% |

So the loops took about 170 µs for each request. In the last row it was 50 µs, probably because many were refused unread ([B107](B107-late-replies-after-a-restart.md)), and some thousands of requests got no verdict, which we did not trace.
A first overload is worse, since the compiler then takes as much again. Admission's own rules do not lose the goodput: with free refusals, ten simulated nodes completed at least 96% of their capacity under the same load, in eight runs.

## Fix

Reading the queries of tokens that admission keeps refusing is limited to a tenth of each event loop (`RefusedTokens`). In two pairs of new one-core nodes under 800 clients each, which changed places,
4,244 and 2,861 audits completed with that, and 5,071 and 1,794 without. That does not show a gain, and the clients' rate was bounded.
In one run of `overload` since (seed 4435, four nodes on two cores), 2,593 audits completed at ten times the capacity, and 2,074 at the capacity. The bug was always rare, so that does not close it.
 While a refusal costs anything, some rate of requests leaves no time for answers, but nothing shows that ten times the capacity must be such a rate.

Half of the goodput was kept when the nodes had been through an overload before, and an audit cost over thirty times as much CPU as a refusal.

## Test

`LoadTest.aTenfoldOverloadOfSmallAuditsLeavesHalfOfTheGoodput` is deterministic, and is expected to fail. It charges 170 µs for each request, and 318 audits a second complete where 722 can.
That cost is an input, which must be measured again after a fix, and the simulation refuses nothing unread. Its control, `asItDoesIfARefusalCostsLittleBesideAnAudit`, charges 40 µs and loses no goodput.

`acceptance/cases/run.py B119` runs `promises/goodput_falls_in_an_overload.py`, which is the check's scenario. It usually passes.

A reviewer who did not write the marked row of `LoadTest` judged it a model, and no reproduction: a request's cost is a constant there, so a cheaper refusal can't make it pass. The case on real nodes stays the test of this bug.
