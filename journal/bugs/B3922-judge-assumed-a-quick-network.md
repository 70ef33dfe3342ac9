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
| 1194, 1469, 1861, 2629 | a query of 60 s has no cause to be late | A slow link's stragglers take up to 240 hops' time, here 14 to 21 s for one frame | lets it be late only if such frames, and its own hops, took over half of its time |
| 2508 | a peer that was called is not named | A maker asked the origin to carry a call to a node of an older release. The origin dropped that ask, and the deadline came before the maker's tables made the call | takes no ask for a call, if its origin has seen that peer's node as older |

The third lets a query off: on such a network it may now end at its deadline. Where a hop takes 2 ms, no frame is ever a second old. An independent reading found that at first one such frame let off any query of 30 s, so now it takes half of the time.
To rule out a query that never ends, we also ran those four seeds once with 600 s and no such allowance. They passed.

Seed 7100725 of `--three-copies --crashes --lost-disks=NONE` was like the fourth. The origin's own node listed a call in a reply whose version was doubted, so the origin dropped that reply. Its calls now count only if its work is in the verdict, as those of other nodes' reports do.

Two of 3,824 later seeds had the same cause. In 7401733 a chain of 91 hops took over 60 s with no stall. In 7402647 a dead peer was first called 1.6 s before the deadline, and so was named as late.
Both rules now add the query's own hops at the slowest link, as far as a hop takes over 10 ms. That is zero in every other scenario.

In 7500540 a query among 86 nodes took over 30 of its 60 s, so its end was left to lapse, and its origin still had a timer. The judge now waits for such a query's deadline.

The new `--many --outages` named peers that only a link's locked record calls, which the judge can't read. A plain search judges those, as it does under members' own rules.

We first meant to mend the fourth in the engine, by naming the peer. But nothing had been sent to it, and nothing waited for it.

## Test

`everyPromiseHoldsWhenWalksLeaveFullTwins`, at 100 ms.

## Left as it is

One of 2,500 last seeds, 7600535 of `--twins --far`, still calls a well peer unreachable. Several other nodes had false alarms about one of its copies, and the verdict names them as its witnesses. We did not trace its other copy, and did not widen the rule for that.
