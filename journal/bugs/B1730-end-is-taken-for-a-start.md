# B1730: `Certification end` is taken for a first day

- Status: mended
- Promises: P154, P155
- Tests: audits/end_is_taken_for_a_start.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. `Certification valid to` and `Certification cycle end` are refused too. In a file with no `issued`, which is every file of waivers, so are `Target closure`, `Contract end`, `Warning date` and `Notify on`. 0.2.0 and 8402eae0 take them all.

## Cause

Since the mend of B1525, `Validity.PERHAPS_A_START` matches `certification` anywhere, and `PLAN` has no word for an end.

## Fix

`certification` suggests a start only at the end of a name, or before `date`. A closure, a warning and a day to notify on are no start.
In a file with no `issued`, a `Contract end` or `Certification end` between today and the row's last day is still refused, on purpose: it may end the row early.
