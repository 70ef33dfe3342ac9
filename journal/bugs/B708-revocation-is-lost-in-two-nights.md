# B708: a revocation is lost while a site certificate awaits renewal

- Status: mended
- Promises: P158, P140
- Tests: SlipGateTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

The site certificate ran out yesterday. An empty revoked.csv syncs with no flag. The renewal is loaded, and the revoked part passes. Shown in 3 of 3 runs; the control passes.

## Cause

DroppedRevocationCheck.java:59 ignores expired certificates, though a revocation ends later site certificates too. Guard it while there is any site certificate.

## Fix

`LiftedRevocationCheck` also asks as if every site certificate were renewed, and guards a known part's revocation if the part has no certificate of its own to that standard. See [one gate](../one-gate.md).
