# B762: `why` gives 503 for a row whose proof is 17 kB

- Status: open
- Promises: P30
- Tests: engine/small_proof_ends_with_limit.py
- Kind: operations
- Symptom: `why` gives 503 for a row whose proof is 17 kB.

## How it showed

An independent test of the engine found it at a82eeb51. It needs plain use.

Under the standard rules, with 1,500 parts in 60 levels and no loop, ask language.md's `suspect(Maker) :- source("K", Part, Maker), not certified@Maker(Part)`. The answer takes 0.4 s. `why` of its one row is 503 `limit`, on heaps of 512 MiB. limits.md bounds only the proof's size; unlike B638, no premise is shared. Shown in 3 of 3 runs; the control (`_Part` in the goal) passes.

## Cause

Prover.java:149 finds values first only for the goal's own variables. A rule's call with a free column proves all its answers, for every subgoal. Fix: find such values for rules too, or prove only the chosen derivation.
