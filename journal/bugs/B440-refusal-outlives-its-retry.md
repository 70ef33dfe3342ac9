# B440: a verdict names a peer for a refusal that the query got past

- Status: mended
- Promises: P33
- Tests: ModesTest

## How it showed

The simulation, with every network taken for slow, gave a verdict at the deadline that called a healthy peer `denied`. That peer had answered in the second attempt.

## Cause

A call that fits no mode is tried again as it was written, and its refusal is then dropped. But `Blame` kept it if the attempt had settled, which it has when the refusal is in its last report.

## The fix

Such a refusal is kept only from an attempt that was itself as written.
