# B655: a revocation with a placeholder for its day ends nothing, and is taken

- Status: mended
- Promises: P160
- Tests: SlipGateTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

LEAF's only certificate was issued in 2024. A new revocation has the day `1900-01-01 00:00:00`. There is no warning, and LEAF passes. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:113 compares only standards. Validity knows such placeholders, but only for a line's end. Refuse them here too, and at least warn of a new revocation that is older than all the part's certificates.

## Fix

A new revocation is refused if its day is a placeholder or over five years ahead, or if the rules show that it ends nothing while a certificate to its standard lasts. A past one that comes with its part's first certificate is history, and gets a warning. See [one gate](../one-gate.md).
