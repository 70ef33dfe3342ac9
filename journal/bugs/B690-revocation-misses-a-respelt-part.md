# B690: a respelt part escapes its revocation under a site certificate

- Status: mended
- Promises: P160
- Tests: SlipGateTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

`00417` is revoked. The next night's export says `417`, but revoked.csv does not. `sync` exits with 0, and the door passes. With a part's own certificate this is refused. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:243 compares only added rows of `certificate`, and line 52 skips loads of just `part` or `bom`. Compare added parts and non-members' lines too.

## Fix

`EscapedRevocations` asks the peer's rules whether the revocation, spelt as a touched part and its certificate are, would end that certificate. A new escape is refused, whichever relation brings it. See [one gate](../one-gate.md).
