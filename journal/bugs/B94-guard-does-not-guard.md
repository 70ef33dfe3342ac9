# B94: a comparison does not always guard later arithmetic

Status: open

## How it showed

`?- lot(N), Twice > 0, Share = 10 / N, Twice = N * 2.` divided by zero. This breaks P58 of [the promises](../../docs/promise-list.md).

## Cause

`BodyOrder` falls back on the first safe literal, and lets an aggregate pass a guard that is waiting.

## Fix

Arithmetic, also inside an aggregate, is held until every comparison written before it has been applied. If only held arithmetic is left, that which the guard needs goes first, and is tried as in [B93](B93-binding-is-not-passed.md).
So `A > 0, B > 0, A = 10 / N, B = N * 2` gives no error either.

## Test

`BodyOrderTest`, as for B93. Its random bodies put divisions after a guard whose value comes from an `=`, a chain of them, a call or an aggregate, in any order. `anErrorThatNoGuardPreventsIsStillReported` checks that a try hides no error.
The case `guard_does_not_guard.py` passes unchanged.

## Cost

As for B93. Arithmetic that the guard itself needs runs before it in any order, and is unprotected from other guards if it is in an aggregate or beyond the bound on tries.

## Attempts to break it

A reviewer who did not write the fix ran the random bodies of [B93](B93-binding-is-not-passed.md), which found no wrong row, and 15 bodies with guards. The shapes under Cost do break P58, so the bug is open again.

What remains needs two guards, of which the first waits for arithmetic that only the second makes safe. It ends with `evaluation_error` if that arithmetic is in an aggregate, or follows six other tried `=`.
An example is `lot(N), A > 0, B > 0, A = sum { S : S = 10 / N }, B = N * 2`. Two tests in `BodyOrderTest` show it, marked `@KnownBug`. No fix was tried. A whole one would have to hold an error back until the guards before it have been applied.
