# B1640: `why` proves every answer of a call in the query's own rule

- Status: mended
- Promises: P30
- Tests: ProofCostTest, engine/small_proof_ends_with_limit.py

## How it showed

It is the part of [B762](B762-small-proof-ends-with-limit.md) that an independent test of the engine showed: `why` gave 503 for a proof of 17 kB.
Reading the code for the fix found a second way. If a goal's hidden variables have billions of combinations and the first will do, `why` still misses its deadline.

## Cause

`Prover` found values first only for the goal's variables. And that search ran to its verdict, only to learn the versions, so it listed every combination of values.

## Fix

`Derivation` also chooses a rule and its values for each claim about the query's own relations, from the top down. A relation that is recursive, negated or aggregated stays whole, so the goal stays true.
Each search ends at its first row, and passes on the versions that the row rests on. The case's proof now takes 0.9 s.

## Cost

A proof makes one more ordinary query for each such claim, up to 32, and each may get 429. A query with over 1,000 literals and arguments is proved as before.
