# B1488: a verdict lists all non-member suppliers, if a rule counts them

- Status: mended
- Promises: P78, P104
- Tests: ExposureTest, access/verdict_lists_suppliers_that_are_counted.py

## How it showed

An independent test of the mended leaks found it at 68a74ac1. It is B1352 with `sources(P, N) :- N = count { S : bom(_, _, S, _), makes@S(P) }.` A rival asks about any text, and each non-member is an `unknown_peer`.
So it is with `offer(P, S) :- bom(_, _, S, _), makes@S(P).`, though no row of that can name a non-member.

## Cause

`Exposure.secretsBeside` takes only an aggregate's result and groups, so its local variables are never secret. `passSecrets` passes nothing through a variable after the `@`.

## Fix

B899, B1151 and B1352 had each patched a rule that judged columns, which is now deleted. A verdict uses the analysis of proofs, with one difference: a call that fails gives no row, so the asker knows only the columns that a mode made it give.
The literals inside an aggregate count like any others. A secret is followed into every relation that the asker's calls can reach, also through `@Plant`.

It costs the name in some verdicts that leaked nothing. If a member exports a rule that feeds private values to its own `source`, a mistyped supplier of that member is blamed on the member in every audit. Its owner still sees the name.
