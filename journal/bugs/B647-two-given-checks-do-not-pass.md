# B647: two of the given checks do not pass as written

- Status: open
- Promises: P74, P122
- Tests: none
- Kind: tests
- Symptom: Two of the given checks do not pass as written.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

Loops.py exits with 1, at 15 of 16: its `where-used` case needs the walk upward that f34868a4 closed. It is not in CI. Two `recovery` checks pass only through .ci/begin_afresh.py, which alters their requests (B290).

## Cause

Both checks predate I6, and the product seems right. Lost: a gate on long loops. Fix: bring the checks up to I6, and run loops.py in CI.
