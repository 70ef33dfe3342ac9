# B94: a comparison does not always guard later arithmetic

- Status: mended
- Promises: P58
- Tests: BodyOrderTest

## How it showed

`?- lot(N), Twice > 0, Share = 10 / N, Twice = N * 2.` divided by zero. This breaks P58 of [the promises](../../acceptance/promises.md).

## Cause

`BodyOrder` fell back on the first safe literal, and let an aggregate pass a guard that was waiting.

## Fix

Arithmetic, also inside an aggregate, is held until every comparison written before it has been applied. If it must go sooner, to serve a guard or a call, it is *tried*, as in [B93](B93-binding-is-not-passed.md).
Where a try fails, the remainder of the body is ordered afresh with that literal last, so its error is raised only if no guard drops the binding first.

That remainder is planned only when a binding first needs it (`Callee.Deferred`). So a body needs no order for each set of tries that could fail, and there is no bound on their number.
An aggregate is tried by a second plan of its braces, which has an answer exactly if some arithmetic there fails. In a remainder, a call that lacks a value because of the failure waits until nothing else can serve a guard, since it may fit no mode.

## Test

`BodyOrderTest` has fixed bodies, among them forty divisions that all fail at once, and two generators. The second puts up to nine guards before chains, calls and aggregates in any order, in queries, rules, recursion, negation and braces. Both pass 3,000 seeds. Under the first fix, 122 of the second's 200 seeds fail, and so do six of the fixed bodies.
`anErrorThatNoGuardPreventsIsStillReported` checks that a try hides no error. The case `guard_does_not_guard.py` passes unchanged.

## Cost

What is tried is computed twice, and that now includes aggregates. A remainder is planned by the worker that evaluates, even for a query's own text, and is kept only while something uses it.
If no guard drops the binding and a guard still waits for a call, that call is made without the failed value. Under a mode the answer is then incomplete with `denied`, and not with `evaluation_error`.

## Attempts to break it

A reviewer who did not write the first fix ran the random bodies of B93, which found no wrong row, and 15 bodies with guards. That fix planned every order ahead, so it allowed six tries, and none of an aggregate.
`lot(N), A > 0, B > 0, A = sum { S : S = 10 / N }, B = N * 2` ended with `evaluation_error`, as did a seventh `=`. That reopened the bug, and led to the fix above.

A tester who did not write the fix asked about 8,800 random bodies of real nodes, in queries, rules, negations and braces, and compared them with a separate reference. No row was wrong, no error was hidden, and no guarded division failed.
But the adding that `sum` itself does is not guarded. `lot(N), G > 0, T = sum { V : big(N, V) }, made@b(N, G)` ended with `evaluation_error` when the sum overflowed for an `N` that the guard drops, and so did a sum of text and a tried sum.
Forty divisions that failed in a different pattern for each of 2,000 rows ended with `limit` at 512 MiB of heap. So did eight queries at once with sixty, and the nodes stayed up.
The adding is now guarded too. A sum is held like other arithmetic, and one that must be tried is added up once more for that. `BodyOrderTest.aGuardProtectsTheAddingOfASum` failed first.

A tester who did not write that repair reran its three bodies, which passed, and asked about 10,500 random bodies of real nodes. Many had sums that overflow or meet text, here or at another peer, and some had a call under a mode. Against a separate reference, no row was wrong, no error was hidden, and no guarded sum failed.
