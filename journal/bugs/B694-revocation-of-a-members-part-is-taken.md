# B694: a buyer's revocation of a member's part is taken, and does nothing

- Status: mended
- Promises: P160
- Tests: SlipGateTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

Acme loads a revocation of Rivet Co's PIN. If Acme holds any non-member's site certificate, it loads in silence and the door passes. Otherwise it is refused, as ending nothing. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:152 is content with any line for the part. Its supplier must hold that site certificate.

## Fix

A new revocation is refused if only members supply its part, whatever `part` lists. See [one gate](../one-gate.md).
