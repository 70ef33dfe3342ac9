# B1191: with a certifier, a revocation is taken whatever its standard

- Status: mended
- Promises: P160
- Tests: writes/certifier_hides_a_misspelt_revocation.py

## How it showed

An independent test of [the gate](../one-gate.md) found it at f859535e.

A rule for `certificate` asks a certifier. LATCH is certified to `AS9100`, and its revocation says `AS9100D`. It loads with no warning, and LATCH passes. So does one that says `AS9010` for a part with a stored certificate, which a82eeb51 refused.

## Cause

`RevocationCheck` took every revocation to end something if the rules ask another peer about its part.

## Fix

An unseen certificate is taken to be to an accepted standard. A revocation to another is judged by the stored certificates, and is refused if its standard looks like an accepted one.
