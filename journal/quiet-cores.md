# Quiet cores for the promise check

## The problem

CI gives each part cores of its own, on the assumption that other parts then can't slow it. That is false on a machine of 32 virtual cores.
One fixed loop took 0.46 to 0.56 s of CPU time while nearly all of them were busy (32 runs), and 0.25 to 0.39 s on the idle machine (8 runs). We suppose that two share a physical core.

The promise check fills its cores with new JVMs, and allows some queries one second. So its result depended on which parts ran beside it.

## The options

| option | outcome |
|---|---|
| Make new nodes quicker | [Done](first-seconds.md). Slow enough cores still make queries late (B110) |
| Raise the caps, or rerun a part that fails | Rejected: either hides a regression |
| **Run the promise check last, on every other core** | Chosen. Each part keeps its cores, seed, load and caps |

## What it costs

CI takes some minutes longer. These scenarios put less strain on the nodes than they did on slowed cores. The cases of the open bugs of overload still run beside everything else.

## A late proof

Three runs on slowed cores also failed on `P7 unvouched` for a proof that had merely missed its deadline. The judge gave that name to any failed proof whose `as_of` had an unacknowledged version of any peer.
A proof that ends with `deadline` is now `P34 no_proof`, as a query that does is `P34 missed`. B110 excuses that up to its cap. Any other failure of such a proof is still P7.
