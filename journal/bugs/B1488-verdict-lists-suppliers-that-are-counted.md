# B1488: a verdict lists all non-member suppliers, if a rule counts them

- Status: open
- Promises: P78, P104
- Tests: access/verdict_lists_suppliers_that_are_counted.py
- Kind: security
- Symptom: A verdict lists all of a member's non-member suppliers, if a rule that it exports calls them inside an aggregate, or hands them to an exported rule of its own through `@Plant`.
- Workaround: Add `not outside(S)` before the call.

## How it showed

An independent test of the mended leaks found it at 68a74ac1. It is B1352 with `sources(P, N) :- N = count { S : bom(_, _, S, _), makes@S(P) }.` A rival asks about any text, and each non-member is an `unknown_peer`.
So it is with `offer(P, S) :- bom(_, _, S, _), makes@S(P).`, though no row of that can name a non-member.

## Cause

`Exposure.secretsBeside` takes only an aggregate's result and groups, so its local variables are never secret. `passSecrets` passes nothing through a variable after the `@`.
