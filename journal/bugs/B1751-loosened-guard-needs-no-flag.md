# B1751: some changes of a guard show a private relation, with no `--widen`

- Status: open
- Promises: P105
- Tests: WideningTest
- Kind: security
- Symptom: An install with no `--widen` can show more of a private relation, if it only adds facts to a guard, or if the guard or the rule's head is a relation of the standard rules.
- Workaround: Give your guards and what they feed names of your own, and treat a new fact in a program as you would a load.

## How it showed

An independent test of the fix of [B1620](B1620-new-rule-shows-a-private-relation.md) found five plain installs after each of which a rival read a private price. One deletes `hidden(P) :- price(P, X), X > 5.` That was refused, unless `hidden` also had a `.decl`.

## Cause

`Widening` excused a declared relation and any new fact, since a load could do as much. A change of an exported guard was judged by who may read the guard, and not what it guards. And `form__unit`, which shows `bom_unit`, was not followed.

## Fix

In part. The relations that the forms show beside a bill count as part of `component`, and the other four installs are refused since [B1888](B1888-changed-own-guard-needs-no-flag.md).

What is left can't be told from ordinary use. `cap(5000).` beside `cap(5).` has the shape of one more entry in any list. And nearly every relation of the standard rules guards a private one, so a certifier's rule for `certificate`, one more `accepted` standard, or dropping an own rule for `revoked` would each be refused.
That would put `--widen` on almost every install, and an owner who always gives it has no guard at all.
