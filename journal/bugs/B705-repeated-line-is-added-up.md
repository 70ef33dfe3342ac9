# B705: a line repeated with another quantity is added up

- Status: mended
- Promises: P167, P160
- Tests: SlipGateTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

Bom.csv has DOOR, PIN with 20 and again with 24. With no mapping it loads in silence, and the total is 44. With 20 twice it is refused. Shown in 3 of 3 runs; the control passes.

## Cause

QuantityCheck.java:164 objects only if some column is ignored. Refuse unless the mapping says `repeated`.

## Fix

`QuantityCheck` refuses any write that gives a line a second quantity. `repeated = sum` adds them up first. See [one gate](../one-gate.md).
