# B1112: a surge of huge audits can get no answer at all

- Status: open
- Promises: P52
- Tests: LoadTest
- Kind: overload
- Symptom: If a hundred huge audits come at once, all of them can get 429 late, or end with `deadline`, though a few could have been answered.

## How it showed

In the load simulation, once each run was held to its bound again ([B645](B645-loadtest-is-less-strict-tuned-to.md)). It was not tried on real nodes. Seeds 9304 and 9306 answered none of 100, and the other six answered one to four.

## Cause

Not traced. Those runs kept 74 and 95 audits beyond their first second, which may have shared the workers until none could finish.

With stateless visits, [at 40 nodes](../overload.md#the-three-designs), 18 and 12 of a hundred ended with `deadline` on two new seeds.
