# B1196: a revocation under a part's former standard is taken, and ends nothing

- Status: mended
- Promises: P160
- Tests: writes/revocation_under_a_former_standard.py

## How it showed

An independent test of [the gate](../one-gate.md) found it at f859535e.

LEAF was certified to `ISO 9001` until 2021, and is now to `AS9100`. A revocation of 2025 says `ISO 9001`. It loads with no warning, and LEAF passes. Without the expired row it is refused. a82eeb51 took it too.

## Cause

`RevocationCheck` refused an idle revocation only if no certificate had its standard, or if a lasting one had.

## Fix

A new revocation that ends nothing is refused whenever its part has a certificate that lasts, unless the part comes with its history.
