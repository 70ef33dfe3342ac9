# B2251: any other row of the register excuses a certificate that is left out

- Status: mended
- Promises: P157, P140
- Tests: LeftOutCertificatesTest

## How it showed

A part's `Revoked` row was left out, and the part passed: on its site, if it also had a row for ISO 14001 or for a later year, or if the revoked row's last day was the day of its revocation. With no site, it passed on the same certificate's earlier row, `Valid`.

## Cause

The check took any unexpired row of the part for a renewal, and did not look at expired ones.

## Fix

Only another certificate, to an accepted standard and holding today, excuses the row. A row whose value is `revoked`, `withdrawn` or `suspended` counts even after its last day.
