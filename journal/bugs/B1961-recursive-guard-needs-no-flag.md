# B1961: a change of a recursive or declared guard shows a private relation, with no `--widen`

- Status: mended
- Promises: P105
- Tests: access/recursive_guard_needs_no_flag.py, WideningTest

## How it showed

An independent test of the fix of [B1888](B1888-changed-own-guard-needs-no-flag.md) found four installs, after each of which a rival read a private price. All the relations are the member's own, so [B1751](B1751-loosened-guard-needs-no-flag.md) does not cover them. The control passes.

An exported relation walks a private one, and gains a rule that starts the walk wherever a rival says. Or its starting fact is changed. A rule reads `price` twice, and `price` gains a rule that asks a rival. And `cap(5).` becomes `cap(5000).` where `cap` has a `.decl`.

## Cause

`Widening.judgeGuards` counts a rule's own head as no guard, and does not judge a rule's only changed relation as a thing that is guarded. `noteChanges` excuses any changed fact of a declared relation, since a load could do as much.

## Fix

Every atom whose relation has changed is a guard of the others, also one of the rule's own head, or a second one of the same relation. A fact that is replaced counts in a declared relation too, since no load takes a fact out of a program.
It costs `--widen` when a recursive export that reads a private relation gains a rule, even one whose recursion can show nothing new.
