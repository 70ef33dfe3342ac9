# B708: a revocation is lost while a site certificate awaits renewal

- Status: open
- Promises: P158, P140
- Tests: audits/revocation_is_lost_in_two_nights.py
- Kind: false-pass
- Symptom: A revocation is lost while a site certificate awaits renewal.

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

The site certificate ran out yesterday. An empty revoked.csv syncs with no flag. The renewal is loaded, and the revoked part passes. Shown in 3 of 3 runs; the control passes.

## Cause

DroppedRevocationCheck.java:59 ignores expired certificates, though a revocation ends later site certificates too. Guard it while there is any site certificate.
