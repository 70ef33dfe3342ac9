# B652: under a site certificate, a respelt part escapes its revocation

- Status: mended
- Promises: P160
- Tests: SlipGateTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

`00417` is revoked. The next night, a spreadsheet has made it `417` in part.csv, raw.csv and bom.csv, but not in revoked.csv. The sync succeeds, and the part passes. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:243 looks only at added certificates, and :52 skips a load that has only parts. Under a site certificate, an added row of `part` is a new certificate. Compare those with all revocations by skeleton.

## Fix

`EscapedRevocations` asks the peer's rules whether the revocation, spelt as a touched part and its certificate are, would end that certificate. A new escape is refused, whichever relation brings it. See [one gate](../one-gate.md).
