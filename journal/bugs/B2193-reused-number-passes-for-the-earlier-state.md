# B2193: nothing tells apart two states that share a version

- Status: mended
- Promises: P20, P21
- Tests: NamedEpochTest, caveats/reused_number_is_told_apart.py

## How it showed

It was part of [B1571](B1571-two-snapshots-use-numbers-again.md). Once a number has been used twice, `as_of` gives the new state, and `verify` judges an honest record by it.

## Fix

Verdicts and signed records give [each version's epoch](../epochs-in-verdicts.md), and the origin checks those that it is sent.
