# B55: planning one legal rule holds a worker for 95 s

- Status: mended
- Promises: P50, P54
- Tests: PlanningCostTest

## How it showed

A rule of 94 KB was planned for 95 s, and could not be cancelled. Meanwhile 25 of 63 trivial queries of another peer ended with `deadline`. This breaks P50, P54 of [the promises](../../acceptance/promises.md).

## Cause

`Expression` rebuilds a stream 250 deep at each use, and `BodyOrder` charges fuel for variables and not for operators.

## Fix

An expression's variables, and an operand's slots, are collected in one pass. `BodyOrder` reads each literal once into a `WaitingLiteral`, so a choice costs the same however large the literals are.
A refinement keeps its body's order, and refinements nest only eight deep. Operators, indexes, modes and rules that are read but not compiled are now paid for in fuel.

## Test

`PlanningCostTest` plans 14 shapes at the language's limits, each as a rule and as a query. It requires that each fits in one slice's fuel, and allocates under 1,000 bytes for each step that it pays for. Without the fix, 15 of its 28 tests failed.
In one run the costliest shape took 0.7 million steps and about 0.2 s, the rule of this bug 45 ms, and the short query 2 ms. Both cases pass unchanged.

Two tests in `FormsTest`, and the case `engine/stale_path_fails_a_query.py`, needed rules that are too costly to plan. They now have more copies of the same rules, and assert what they did.

## Cost

After a rule's eighth nested call, later steps run once for each binding and not once for each distinct answer. A relation of many such large rules still holds a worker until it has spent 2 million steps, and then ends with `limit`.

## Attempts to break it

A reviewer who did not write the fix gave a maker about 1 MiB of rules in eight shapes, among them 700 rules of 200 calls. A plain query of its `evidence` was answered with each. The forms' derived relations were not: see B130's file.
The planner's own bound was attacked no further than by B93's random bodies.
