# B1333: a misspelt revocation is taken if it comes a night before its certificate

- Status: open
- Promises: P160
- Tests: writes/misspelt_revocation_before_its_certificate.py
- Kind: false-pass
- Symptom: A revocation with a mistyped standard ends nothing, and is not refused, if its part's certificate is loaded later.

## How it showed

An independent test of the clients found it at cc548139. DOOR has no certificate in the register, and is revoked under `AS9010`. A later sync brings its `AS9100` certificate, issued before the revocation. Neither warns, and DOOR passes. In one sync they are refused.

## Cause

A stored revocation is judged again when the peer gets its first certificates, but not when its part does.
