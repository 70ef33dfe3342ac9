# B191: rules with colliding steps took minutes to plan

- Status: mended
- Promises: P53, P54
- Tests: CollidingStepsTest

## How it showed

A reviewer suspected it from the code. A legal program of 12,870 rules, each with the same sum in another order, had been planned for eight minutes when we stopped it. With 924 rules, which are 60 kB, it took 2.2 s. This breaks P53, P54 of [the promises](../../acceptance/promises.md).

## Cause

Steps are keys of `StepTree`'s and `StepInterner`'s tables. Values are hashed with a secret, but a record or a list only adds up the hashes of its parts, so many arrangements had one hash. Slots and the names of relations had no secret at all. Comparing keys spends no fuel.

## Fix

Slots, sums, calls of functions, rows of operands, lookups and citations are hashed with the secret, by `KeyedHash.ofParts`. The program of 12,870 rules is then planned in under 2 s.

## Test

All four tests of `CollidingStepsTest` found one hash code for all their steps without the fix.

## Cost

None was measured.

## Attempts to break it

A tester installed eight kinds of colliding program on real nodes: sums, comparisons, negations, remote calls and aggregates in every arrangement, and names of remote relations, heads and variables with one hash code. They had 1,944 to 9,215 rules, most of them near the limit of size. The slowest was installed in 1.8 s, and first queried in 1.2 s.
