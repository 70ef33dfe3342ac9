# B1930: a moved day of issue lifts a revocation, if the site certificate has the old days

- Status: mended
- Promises: P136, P158
- Tests: audits/site_certificate_stands_in_for_the_old_row.py, RevocationNightsTest

## How it showed

An independent test of the mends to the feeds found it at 45a67bf4. Both commands exit with 0. fae2f5a7 refuses both.

## Cause

Since the mend of B1873, `LiftedRevocationCheck.isLeftOut` asks the rules for the old certificate, and not the files. A `Coverage.Certificate` does not say where it came from, so the site certificate is taken for the old row.

## Fix

The rules are also asked with no site certificates, so that only the part's own row counts as the old one.
