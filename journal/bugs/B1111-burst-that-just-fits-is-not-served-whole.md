# B1111: a burst that just fits is not served whole

- Status: open
- Promises: P132
- Tests: LoadTest
- Kind: overload
- Symptom: Of a burst of 2,000 audits that needs two thirds of its deadline, up to a dozen can get 429.

## How it showed

In the load simulation, once each run was held to its bound again ([B645](B645-loadtest-is-less-strict-tuned-to.md)). It was not tried on real nodes. On 12 nodes, seed 9305 had 10 refused. On 400, seeds 9303, 9306 and 9307 had 3, 11 and 5.

## Cause

Not traced.
