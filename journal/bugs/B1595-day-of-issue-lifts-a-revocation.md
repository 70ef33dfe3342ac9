# B1595: moving a certificate's day of issue lifts its revocation

- Status: mended
- Promises: P136, P158
- Tests: RevocationNightsTest

## How it showed

It was suspected from the code, and reproduced at 8402eae0. A revoked certificate comes again with the same last day, and an `issued` after the revocation, as from an export that gives the day of a row's last change. `sync` exits with 0.

## Cause

`LiftedRevocationCheck` took any later day of issue for a new certificate.

## Fix

A row that replaces a revoked one, with the same standard and last day, lifts the revocation, and so needs `--allow-removals`.
A renewal with another last day needs nothing. Nor does a reissue beside the old row, or a first day for a row that had none.
