# B1620: a new rule of an exported relation shows a private one, with no `--widen`

- Status: mended
- Promises: P105, P78
- Tests: WideningTest, access/new_rule_shows_a_private_relation.py

## How it showed

A reading of the fix of B621 suggested it at 8402eae0. A plain `PUT /rules` adds `status(P, A) :- bom(A, P, _, _).`, and a rival reads which assembly a part goes into. Deleting `not hidden(P)` from a rule was taken too.

## Cause

`Widening` judged the rules of new relations only.

## Fix

Every change of a rule is judged in one way. A relation may gain rows only from what its readers could read whole. That is followed through private helpers, negations and aggregates, so a guard that loses rows counts too.
A rule that only gains a condition is judged by that condition. A new fact, and a rule over a new table, count as a load would.

It costs a flag on more installs: any new rule that reads a private relation, or one with a mode, and feeds an export.
