# B1980: a changed guard shows what a mode protects, if the rule reads its own relation

- Status: mended
- Promises: P105
- Tests: access/self_reading_rule_needs_no_flag.py, WideningTest

## How it showed

An independent test of the fix of [B1961](B1961-recursive-guard-needs-no-flag.md) found it at 34c0b499. That fix caused it.

`price` has the mode `(+, ?)` and the rule `price(sale, X) :- on_sale(P), price(P, X).` The exported fact `on_sale(pin)` becomes `on_sale(secret)`, with no `--widen`. A rival then reads that part's price without naming it. The control passes.

## Cause

`Widening.judgeGuards` began to count a rule's own head as a guard, and so left it out of the things that are guarded, whatever else had changed.

## Fix

It is left out only if it is the rule's only guard.
