# B321: a node whose disk hangs can refuse a query after its deadline

- Status: open
- Promises: P35
- Tests: promise-check/hung
- Kind: overload
- Symptom: While a node's disk reads hang, its refusal of a query can come seconds after the deadline.
- Workaround: Give clients a timeout of their own, and ask at the other copy.

## How it showed

In one of five runs of the promise check's `hung` at ae5fb227, with seed 910135. Nine replies were late, by up to about 4 s. At 8997f7a2, one of four runs had one late reply.

## Cause

Not traced.
