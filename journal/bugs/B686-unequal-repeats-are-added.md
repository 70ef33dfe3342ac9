# B686: repeated lines with different quantities are added up unasked

- Status: mended
- Promises: P160, P167
- Tests: SlipGateTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

Sync bom.csv, with 6 bolts, and a left-over bom.old.csv, with 4, as `*.csv` would. No mapping says `repeated`. Expected a refusal. The total is 10. Shown in 3 of 3 runs; the control passes.

## Cause

QuantityCheck.java:164 refuses unequal repeats only beside a column that is ignored and that the mapping does not mention. Refuse them unless `repeated = sum`.

## Fix

`QuantityCheck` refuses any write that gives a line a second quantity. `repeated = sum` adds them up first. See [one gate](../one-gate.md).
