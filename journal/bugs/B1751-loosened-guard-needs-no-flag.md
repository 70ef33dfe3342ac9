# B1751: some changes of a guard show a private relation, with no `--widen`

- Status: open
- Promises: P105
- Tests: access/loosened_guard_needs_no_flag.py
- Kind: security
- Symptom: An install with no `--widen` can show more of a private relation, if it changes a guard that is stored or exported, or a fact in the program.
- Workaround: Read each change of rules as if there were no such check.

## How it showed

An independent test of the fix of [B1620](B1620-new-rule-shows-a-private-relation.md) found five plain installs after each of which a rival read a private price. One deletes `hidden(P) :- price(P, X), X > 5.` That is refused, unless `hidden` also has a `.decl`.

## Cause

`Widening.noteChanges` excuses a declared relation and any new fact, since a load could do as much. But no load takes away what a rule derives, or changes `cap(5).` to `cap(5000).` where `cap` is not stored.
A change of an exported guard is judged by who may read the guard, and not what it guards. And `form__unit`, which shows `bom_unit`, is not followed.

## Fix

In part. The relations that the forms show beside a bill now count as part of `component`.

The other four have the shapes of ordinary changes to the standard rules, where nearly every relation guards a private one: a certifier's rule for `certificate`, one more rule for `certified`, one more `accepted` standard, and dropping an own rule for `revoked`.
Refusing them would put `--widen` on almost every install, and an owner who always gives it has no guard at all.
