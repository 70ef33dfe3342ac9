# B899: a verdict quotes a value of a private relation

- Status: open
- Promises: P78
- Tests: access/verdict_quotes_a_private_value.py
- Kind: security
- Symptom: A verdict quotes a value of a private relation.

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

Acme exports only `approved(P) :- contract(P, S), not outside(S), certified@S(P).` One supplier in the private `contract` is no member, and is not in `outside`. A rival's verdict names "Secret Forge GmbH" as `unknown_peer`. Shown in 3 of 3 runs; the control passes. SECURITY admits only the names of peers that took part.

## Cause

CallRouter.java:144 reports whatever text stood after `@`, though evaluation errors leave values out because they may be private. Fix: name the caller instead, unless the value is also in the rule's head, as in `source`, or the asker is that peer's owner.
