# B715: a revocation with a mistyped year is taken

- Status: mended
- Promises: P160
- Tests: SlipGateTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

The day is 2072-01-08, after the part's every certificate. It ends nothing, loads in silence, and the part passes. So does a new one dated before the only certificate's issue. Shown in 2 of 2 runs; the control passes.

## Cause

RevocationCheck.java:113 never looks at the day. Refuse or warn if a new revocation ends no certificate, while one holds.

## Fix

A new revocation is refused if its day is a placeholder or over five years ahead, or if the rules show that it ends nothing while a certificate to its standard lasts. A past one that comes with its part's first certificate is history, and gets a warning. See [one gate](../one-gate.md).
