# B656: a revocation of a member's part ends nothing, and is taken

- Status: mended
- Promises: P160
- Tests: SlipGateTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

Acme buys LATCH from rivet-co, and vouches for some non-member. It loads a revocation of LATCH. Expected "ends nothing". It is saved with no warning, and LATCH passes, since audits ask rivet-co. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:152 is content with any line that has the part, whoever supplies it. Refuse a revocation of a number that only members supply.

## Fix

A new revocation is refused if only members supply its part, whatever `part` lists. See [one gate](../one-gate.md).
