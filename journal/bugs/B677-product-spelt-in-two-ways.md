# B677: a product that is spelt in two ways loses lines

- Status: mended
- Promises: P160
- Tests: SlipGateTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

One export has `DOOR` and `Door`, in both part.csv and bom.csv. product.csv has `DOOR`. The expired PIN is under `Door`. Nothing is said, and the audit of all products has no findings. Shown in 3 of 3 runs; the control passes.

## Cause

AssemblyCheck.java:235 refuses a listed twin only if the other spelling is used in a bill, which a product never is. Count products and other assemblies too.

## Fix

`AssemblyCheck` refuses an unused bill that is like any part in use: a product, an assembly, or a part of one. See [one gate](../one-gate.md).
