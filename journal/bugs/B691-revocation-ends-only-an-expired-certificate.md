# B691: a revocation that matches only an expired certificate is taken

- Status: mended
- Promises: P160
- Tests: SlipGateTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

PIN has an expired `AS9100` certificate and a current, accepted `AS9100D` one. Its revocation under `AS9100` loads in silence, and PIN passes. Without the expired row it is refused. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:113 tests `isFor`, and not `ends`. Such a revocation never counts as idle, so line 243 misses respelt certificates too.

## Fix

`EscapedRevocations` asks the peer's rules whether the revocation, spelt as a touched part and its certificate are, would end that certificate. A new escape is refused, whichever relation brings it. See [one gate](../one-gate.md).
