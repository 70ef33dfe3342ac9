# B42: `Standard` and `Expires` show another certificate than the status speaks of

- Status: mended
- Promises: P72
- Tests: FormsTest, StandardRulesIT

## How it showed

`revoked on 2020-06-01` stood beside a later certificate that had simply run out.

## Cause

The maker chose the status by one order, and the origin chose the certificate by another.

## Fix

The origin shows the certificate that has the day or the standard that the status names, or none if there is no such one. The standard rules name a certificate's first revocation, which is the one that ended it.

## Test

`FormsTest.theCertificateShownIsTheOneThatTheStatusSpeaksOf` saw `revoked on 2020-07-01` beside 2026-09-30 without the fix. The case `status_shows_another_certificate.py` passes unchanged.
`StandardRulesIT` had expected `standard not accepted: ISO9001` beside `NADCAP`, which was this bug.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix checked the changed expectation of `StandardRulesIT`, which is as strict, reran the case, and ran `FormsModelTest` on 400 seeds. Nothing broke.
