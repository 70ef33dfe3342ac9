# B1333: a misspelt revocation is taken if it comes a night before its certificate

- Status: mended
- Promises: P160
- Tests: RevocationNightsTest

## How it showed

An independent test of the clients found it at cc548139. DOOR has no certificate in the register, and is revoked under `AS9010`. A later sync brings its `AS9100` certificate, issued before the revocation. Neither warns, and DOOR passes. In one sync they are refused.

## Cause

A stored revocation is judged again when the peer gets its first certificates, but not when its part does.

## Fix

It is also judged when its part gets a first certificate that lasts, and that was issued by its day.
