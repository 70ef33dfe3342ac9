# B1352: a verdict lists all of a member's non-member suppliers

- Status: mended
- Promises: P78, P104
- Tests: ExposureTest, access/verdict_lists_all_outside_suppliers.py

## How it showed

An independent test of the operator's tools found it at cc548139.

Acme exports `can_get(P) :- bom(_, _, S, _), makes@S(P).` A rival asks it about any text, and its verdict has each of acme's non-member suppliers as `unknown_peer`.

## Cause

For a verdict, `Exposure` still called a column exposed if any rule exports it, whatever that rule's mode. [B1150](B1150-proof-leads-up-to-an-assembly.md) had mended that only for proofs.

## Fix

A verdict holds a name to the test that a proof does: a readable rule must give it from what the head shows. So a member's own rule that calls a supplier straight from `bom` now blames that member for an unknown one. A call through `component` still names it, as the standard rules do.
