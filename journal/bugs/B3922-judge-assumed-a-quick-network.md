# B3922: the simulation's judge assumed a quick network, and a scenario was eased to suit it

- Status: mended
- Promises: P126
- Tests: SimulationTest

## How it showed

Two seeds of [the scenario of full twins](../leaving-a-full-twin.md#tests) failed at 100 ms a hop, and that was lowered to 40 ms. It is 100 again. Both seeds fail at 6349804dd with that put back, and 7 of 3,000 did at 90152638d.

## Causes and fixes

All were the judge's. No row was wrong. The first three rules were the same at 7c108c5d, which has no scenario this slow. No seed, fault or deadline has changed.

| seeds | the judge said | what had happened | it now |
|---|---|---|---|
| 602 at the first commit; 10, 1607 | a node still holds a site | A duplicate or a straggler came seconds after the end, and opened a site again. Its report and the new `Finish` take two more hops, and the judge allowed a second | waits while frames are on their way, and no longer |
| 235 at the first commit | a peer that is back is called unreachable | One copy was paused for good. The simulation was giving the origin a false alarm about the other, which had lasted 750 ms | allows that only if such an alarm is on at the origin, at the verdict, for every copy that works |
| 1194, 1469, 1861, 2629 | a query of 60 s has no cause to be late | A slow link's stragglers take up to 240 hops' time, here 14 to 21 s for one frame | demands an end within 30 s, not counting time in which one of the query's frames was over a second old |
| 2508 | a peer that was called is not named | A maker asked the origin to carry a call to a node of an older release. The origin dropped that ask, and the deadline came before the maker's tables made the call | takes no ask for a call, if its origin has seen that peer's node as older |

The third is the only one that lets a query off: on such a network it may now end at its deadline. Where a hop takes 2 ms, no frame is ever a second old.
To rule out a query that never ends, we also ran those four seeds once with 600 s and no such allowance. They passed.

Seed 7100725 of `--three-copies --crashes --lost-disks=NONE` was like the fourth. The origin's own node listed a call in a reply whose version was doubted, so the origin dropped that reply. Its calls now count only if its work is in the verdict, as those of other nodes' reports do.

We first meant to mend the fourth in the engine, by naming the peer. But nothing had been sent to it, and nothing waited for it.

## Test

`everyPromiseHoldsWhenWalksLeaveFullTwins`, at 100 ms.
