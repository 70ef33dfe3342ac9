# B1110: goodput in an overload falls short on some graphs

- Status: open
- Promises: P52
- Tests: LoadTest
- Kind: overload
- Symptom: In an overload, some supply graphs get only 80% to 90% of the answers a second that the nodes can give.

## How it showed

In the load simulation, once each run was held to its bound again ([B645](B645-loadtest-is-less-strict-tuned-to.md)). It was not tried on real nodes. The bound is 90% of the capacity or the peak.

| nodes | network | seed | share |
|---|---|---|---|
| 12 | lossy | 9342 | 87% |
| 40 | near | 9302 | just under 90% |
| 40 | lossy | 9341, 9342 | 89%, 87% |
| 400 | lossy | 9342 | 81% |
| 12 | links at ten times their capacity | 9302 | 89% |

## Cause

Not traced. Seed 9342 completes no more at a load of 1.5 than at 3, so its audits may only cost the hub more than those with which the capacity was measured.
