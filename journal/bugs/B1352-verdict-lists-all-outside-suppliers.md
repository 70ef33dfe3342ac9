# B1352: a verdict lists all of a member's non-member suppliers

- Status: open
- Promises: P78, P104
- Tests: access/verdict_lists_all_outside_suppliers.py
- Kind: security
- Symptom: If an exported rule calls every supplier in `bom` or `outside`, any member's verdict names all those that are not members.

## How it showed

An independent test of the operator's tools found it at cc548139.

Acme exports `can_get(P) :- bom(_, _, S, _), makes@S(P).` A rival asks it about any text, and its verdict has each of acme's non-member suppliers as `unknown_peer`.

## Cause

For a verdict, `Exposure` still called a column exposed if any rule exports it, whatever that rule's mode. [B1150](B1150-proof-leads-up-to-an-assembly.md) had mended that only for proofs.
