# B734: in `POST /load`, another section lets a changed quantity be added up

- Status: mended
- Promises: P159, P160
- Tests: SlipGateTest

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

DOOR has 20 latches. One section replaces HATCH's bill, and another adds DOOR's line with 24. It gets 200, and the total is 44. Alone, the second is refused. Shown in 3 of 3 runs; the control passes.

## Cause

QuantityCheck.java:79 checks only if every section of `bom` adds. Judge the lines that the load would leave.

## Fix

`QuantityCheck` judges the lines that the write would leave, whatever its sections. See [one gate](../one-gate.md).
