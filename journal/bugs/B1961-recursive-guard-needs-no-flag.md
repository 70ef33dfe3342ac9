# B1961: a change of a recursive or declared guard shows a private relation, with no `--widen`

- Status: open
- Promises: P105
- Tests: access/recursive_guard_needs_no_flag.py
- Kind: security
- Symptom: An install with no `--widen` can show more of a private relation, if it changes where a recursive export starts, a relation that a rule reads twice, or a fact of a declared guard.
- Workaround: Read such a change as you would a wider export.

## How it showed

An independent test of the fix of [B1888](B1888-changed-own-guard-needs-no-flag.md) found four installs, after each of which a rival read a private price. All the relations are the member's own, so [B1751](B1751-loosened-guard-needs-no-flag.md) does not cover them. The control passes.

An exported relation walks a private one, and gains a rule that starts the walk wherever a rival says. Or its starting fact is changed. A rule reads `price` twice, and `price` gains a rule that asks a rival. And `cap(5).` becomes `cap(5000).` where `cap` has a `.decl`.

## Cause

`Widening.judgeGuards` counts a rule's own head as no guard, and does not judge a rule's only changed relation as a thing that is guarded. `noteChanges` excuses any changed fact of a declared relation, since a load could do as much.
