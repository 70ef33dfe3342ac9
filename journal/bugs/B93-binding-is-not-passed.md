# B93: an `=` that is written before a remote call is run after it

- Status: mended
- Promises: P29, P65
- Tests: BodyOrderTest, PlannerTest

## How it showed

`?- part(P), N > 0, U = upper(P), r@forge(U, N).` was `denied` under a mode. With no mode, it shipped 50,001 tuples for one row. This breaks P29, P65 of [the promises](../../acceptance/promises.md).

## Cause

In `BodyOrder`, arithmetic waits for any earlier comparison, even one that needs the call.

## Fix

An `=` that waits for a guard, and that feeds a later call, is now *tried* before that call. Where its arithmetic has no result, another order of the body takes over, in which the guard comes first. So the call gets its value, and [B94](B94-guard-does-not-guard.md)'s promise holds too.
Stored facts also go before a call that they narrow through an `=`.

An aggregate with arithmetic can't be tried. It waits for its guard, unless a mode has refused the call, and then the query is run again with the aggregate first.

## Test

`BodyOrderTest` checks fixed and random bodies against the reference evaluator, with a mode on the call, and allows no failure. Without the fix, 110 of its first 200 seeds failed. With the fix, 4,000 seeds pass.
It is a generator of its own, so that the simulation's seeds keep their meaning. Two new tests in `PlannerTest` failed without the fix. The case `binding_is_not_passed.py` passes unchanged.

## Cost

A tried `=` is computed twice. Each try may double a body's orders, so a body gets at most six, and a long body or a plan with many such bodies gets fewer. Beyond that an `=` is treated as an aggregate is.
[B94](B94-guard-does-not-guard.md)'s second fix has since removed that bound, and lets an aggregate be tried too.

## Attempts to break it

A reviewer who did not write the fix compared 6,430 random bodies with the reference evaluator, looking for a wrong, missing or repeated row from a body's several orders. They mixed arithmetic that fails, guards, calls, negations and aggregates in any order,
and stood in queries, in rules, under `not`, in recursion, in braces and in twins. All 3,524 complete answers were exact. The other 2,906 ended with `evaluation_error`, and had only true rows.
