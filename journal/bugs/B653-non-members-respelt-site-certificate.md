# B653: a non-member's respelt site certificate escapes a revocation

- Status: mended
- Promises: P160
- Tests: SlipGateTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

PLATE, from a non-member, is revoked under `AS9100`. Its site certificate comes back as `AS9100D`, with the same days. The sync succeeds, and PLATE is accepted. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:224 skips every holder but the peer itself. Check a non-member's against the revocations of the parts bought from it.

## Fix

`EscapedRevocations` asks the peer's rules whether the revocation, spelt as a touched part and its certificate are, would end that certificate. A new escape is refused, whichever relation brings it. See [one gate](../one-gate.md).
