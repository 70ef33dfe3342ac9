# B717: a new certificate does not lift a non-member's revocation

- Status: mended
- Promises: P140
- Tests: AcceptedFindingsTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

TAPE from Stickwell is revoked, and then gets a new certificate, as the manual says. It stays a finding, shown with that valid certificate. Nothing ever says "revoked". Shown in 2 of 2 runs; the control passes.

## Cause

standard.dl:147: `vouched_for` ends at every revocation, and a bought part's own certificates never count. Only `--allow-removals` helps. Honour the certificate, or say so.

## Fix

In the standard rules, a non-member's site certificate counts again while a later certificate of the part, to the same standard, holds. Until then the row says `revoked on …`.

Shown by `AcceptedFindingsTest.aNonMembersRevocationIsShownUntilALaterCertificateLiftsIt`.
