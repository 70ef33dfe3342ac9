# B1487: a misspelt revocation is taken if it comes a night before the site's certificate

- Status: open
- Promises: P160
- Tests: audits/misspelt_revocation_before_a_site_certificate.py
- Kind: false-pass
- Symptom: A revocation under a misspelt standard is taken without a word, and its part passes, if the site certificate that it should end is loaded later.

## How it showed

An independent test of the feeds found it at 68a74ac1. It is B1333 with a site certificate. In one sync the two are refused.

## Cause

`RevocationCheck.meetsItsFirstCertificate` needs a new row of `certificate` for the part.
