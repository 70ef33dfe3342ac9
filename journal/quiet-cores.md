# Whether the promise check gets quiet cores

## The problem

CI gives each part cores of its own, on the assumption that other parts then can't slow it. That is false on a machine of 32 virtual cores.
One fixed loop took 0.46 to 0.56 s of CPU time while nearly all of them were busy (32 runs), and 0.25 to 0.39 s on the idle machine (8 runs). We suppose that two share a physical core.

The promise check fills its cores with new JVMs, and allows some queries one second. So its result depended on which parts ran beside it.

## The options

| option | outcome |
|---|---|
| Make new nodes quicker | [Done](first-seconds.md). Slow enough cores still make queries late (B110) |
| Raise the caps, or rerun a part that fails | Rejected: either hides a regression |
| Run the promise check last, on every other core | Written, and undone before it had run. An independent check found it weaker: faster cores under the same deadlines change the test's timing |

So CI's schedule is unchanged, and these parts can still fail now and then.

## A late proof

Three runs on slowed cores also failed on `P7 unvouched` for a proof that had merely missed its deadline. The judge gave that name to any failed proof whose `as_of` had an unacknowledged version of any peer.
If a proof ends with `deadline`, only the blamed peer's version now counts. If that was acknowledged, it is `P34 no_proof`, which B110 excuses up to its cap.
An independent check agreed that the old name was wrong. It noted that a proof's message names only one peer, and so can hide another's fault, and that no self-test covers P7 here.

A second independent check found that this can excuse no wrong answer, since a proof and a 404 are judged before it. Of 120 verdicts with an unreachable peer in `outage` 3150002, one had a late peer first, so little is hidden.
But a `deadline` that came early got the same allowance, and now does not. `P34 no_proof` had also always covered `limit` and a needless `unreachable`, which now fail a proof as they do a query. `selftest.py` has seven such histories, of which the earlier judge missed three.
