# B723: a revocation that comes during a sync ends nothing

- Status: mended
- Promises: P160
- Tests: SlipGateTest

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

A sync of 600,000 rows respells LEAF's `AS9100` as the accepted `AS9100D`. Meanwhile LEAF is revoked under `AS9100`. Both succeed, and LEAF passes. In either serial order, the second is refused. Shown in 3 of 3 runs; the control passes.

## Cause

Comparison.java:166 makes the write conditional only on the relations that it writes. Every check that reads another is open to this. Add those that were read.

## Fix

An attempt reads through a `RecordingSnapshot`, and the store refuses it if any relation that it read has been written since. See [one gate](../one-gate.md).
