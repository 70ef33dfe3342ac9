# B1933: a revoked part's first own certificate is refused beside a new site certificate

- Status: mended
- Promises: P140, P153
- Tests: audits/first_own_certificate_is_refused.py, RevocationNightsTest

## How it showed

An independent test of the mends to the feeds found it at 45a67bf4. fae2f5a7 saves it.

## Cause

Since the mend of B1873, `isLeftOut` judges each relation of the write. With only the new row of `site_certificate`, the part has its new certificate and lacks the old one, though that row gives neither.

## Fix

Only a relation that gives the new certificate is judged, and the old one must be of the same view of the rules (B1930).
