# B651: an expired certificate hides that a revocation misses the current one

- Status: mended
- Promises: P160
- Tests: SlipGateTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

LEAF had an `AS9100` certificate until 2023, and its renewal says `AS9100D`, which is accepted. Revoke it under `AS9100` in 2026. The load succeeds with no warning, and LEAF passes. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:113 is content if any certificate has the standard, whatever its days, and then looks no further. Run `escapes` against every certificate and site certificate that held on that day.

## Fix

`EscapedRevocations` asks the peer's rules whether the revocation, spelt as a touched part and its certificate are, would end that certificate. A new escape is refused, whichever relation brings it. See [one gate](../one-gate.md).
