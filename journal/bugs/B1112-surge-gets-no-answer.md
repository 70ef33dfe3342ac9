# B1112: a surge of huge audits can get no answer at all

- Status: mended
- Promises: P52
- Tests: LoadTest, RunQueueTest, AdmissionsTest

## How it showed

In the load simulation, once each run was held to its bound again ([B645](B645-loadtest-is-less-strict-tuned-to.md)). It was not tried on real nodes. Seeds 9304 and 9306 answered none of 100, and the other six answered one to four.

## Cause

Not traced. Those runs kept 74 and 95 audits beyond their first second, which may have shared the workers until none could finish.

With stateless visits, [at 40 nodes](../overload.md#the-three-designs), 18 and 12 of a hundred ended with `deadline` on two new seeds.

## Fix

All hundred were admitted, and shared the workers. Those that ended with `deadline` had let their rows go after 150 ms of silence.
Now [all but the oldest few are refused at once](../overload.md#a-trial-for-queries-with-no-price), and rows wait for a report. Some that are admitted still get 429 late, which is [B118](B118-admission-misses-its-bounds.md).
