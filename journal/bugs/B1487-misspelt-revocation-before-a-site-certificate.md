# B1487: a misspelt revocation is taken if it comes a night before the site's certificate

- Status: mended
- Promises: P160
- Tests: audits/misspelt_revocation_before_a_site_certificate.py, RevocationNightsTest

## How it showed

An independent test of the feeds found it at 68a74ac1. It is B1333 with a site certificate. In one sync the two are refused.

## Cause

`RevocationCheck.meetsItsFirstCertificate` needs a new row of `certificate` for the part.

## Fix

One rule replaces the mend of B1333. A stored revocation is judged again by any write after which only its standard keeps it from ending a certificate, if that was not so before.
The peer's own rules are asked, so it makes no difference which table or rule brings the certificate. A revocation under a standard that the peer accepts is not misspelt, and holds nothing up.

A true revocation under another standard, whose certificate has left the register, refuses that one write. `--skip-check revocations` settles it.
