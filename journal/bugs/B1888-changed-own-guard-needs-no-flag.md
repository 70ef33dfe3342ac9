# B1888: a change of a member's own guard shows a private relation, with no `--widen`

- Status: mended
- Promises: P105
- Tests: WideningTest, access/loosened_guard_needs_no_flag.py

## How it showed

These are four of the five installs of [B1751](B1751-loosened-guard-needs-no-flag.md): a stored guard loses a rule, or gains one that asks a rival, an exported guard is loosened, and `cap(5).` becomes `cap(5000).` After each, a rival read a private price.

## Cause

`Widening` judged a change by who may read the changed relation, and not by what that guards.

## Fix

A rule whose guard gains or loses rows is judged by the other relations that it reads, as a new rule is. That holds among a member's own relations, which are those that the standard rules do not name. So the ordinary changes to the standard rules, which have the same shapes, need no flag.

It costs a flag on an install that changes a fact or a rule of an own relation, where that lets an export show other rows of a private one.
