# B706: `per` makes totals inexact

- Status: mended
- Promises: P75, P167
- Tests: DivisorsTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

One sheet per 3 hinges, and 12 hinges: the total is 3.999999999999999996, with no remark. Shown in 3 of 3 runs; the control passes.

## Cause

feed/csv/RowReader.java:274 rounds, though language.md says that a write is never rounded. Store the divisor, or say that it rounds.

## Fix

A load stores the divisor of each quantity that it rounds in `bom_divisor`, and `quantities` undoes the rounding. See [exact totals](../exact-totals.md).
A peer needs today's standard rules and one more `sync` for that.
