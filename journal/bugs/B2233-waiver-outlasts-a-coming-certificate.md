# B2233: `expiring` misses the end of a certificate that will lift a waived revocation

- Status: mended
- Promises: P147
- Tests: WaiverScopeTest

## How it showed

A revoked part had a waiver for `revoked`, and a new certificate that began and ended within the period. `upstream` had a finding after that certificate's last day, but `expiring` had no row. It showed in 9 of 5,368 comparisons of the two forms on real nodes.

## Cause

The forecast took a revocation to be the part's reason for good.

## Fix

From the first day of a later certificate, the forecast adds the certificates' own reasons.
