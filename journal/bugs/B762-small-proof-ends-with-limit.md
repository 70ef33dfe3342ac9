# B762: `why` gives 503 for a row whose proof is 17 kB

- Status: open
- Promises: P30
- Tests: ProofCostTest
- Kind: operations
- Symptom: `why` can give 503 for a small proof, if a peer's own rule, or a recursive rule of the query, calls a deep recursion with a variable that its head lacks.
- Workaround: Write that rule's body in the query.

## How it showed

An independent test of the engine found it at a82eeb51. It needs plain use.

Under the standard rules, with 1,500 parts in 60 levels and no loop, ask language.md's `suspect(Maker) :- source("K", Part, Maker), not certified@Maker(Part)`. The answer takes 0.4 s. `why` of its one row is 503 `limit`, on heaps of 512 MiB. limits.md bounds only the proof's size; unlike B638, no premise is shared. Shown in 3 of 3 runs; the control (`_Part` in the goal) passes.

## Cause

Prover.java:149 finds values first only for the goal's own variables. A rule's call with a free column proves all its answers, for every subgoal. Fix: find such values for rules too, or prove only the chosen derivation.

## What is mended

A query's own rules, as in the case above: see [B1640](B1640-querys-rule-proves-every-answer.md).

## What is left

The origin's searches run with the asker's rights, so they can't choose values inside a peer's rules. Two ways to do it in the engine were rejected by argument, and not built:

- **Call with no proof, and then prove each answer that survives the body.** Each survivor walks the closure again. With 400 findings among 40,000 parts, that is far worse than today.
- **Prove only the first survivor.** Round a supply loop, the first choices can rest on one another, and a true row would get 404. No peer can see whether its rule is on such a loop.
