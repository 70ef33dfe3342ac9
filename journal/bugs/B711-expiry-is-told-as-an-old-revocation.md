# B711: an expiry is reported as a revocation that was lifted years ago

- Status: mended
- Promises: P72, P136
- Tests: FormsTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

PIN was revoked in 2023 and certified anew. That certificate ran out yesterday. The row says `revoked on 2023-…`, and shows the old certificate. Shown in 3 of 3 runs; the control passes.

## Cause

standard.dl:91 takes the last objection in the alphabet. Leave out a revocation that a later certificate has lifted.

## Fix

The standard rules give no objection for a revocation after which an accepted certificate was issued.

Shown by `FormsTest.theCertificateShownIsTheOneThatTheStatusSpeaksOf`.
