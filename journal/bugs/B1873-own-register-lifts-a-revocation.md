# B1873: a load into a member's own table of certificates lifts a revocation

- Status: mended
- Promises: P136, P158
- Tests: audits/own_register_lifts_a_revocation.py

## How it showed

It was suspected while B1782 was mended, and reproduced at fae2f5a7. A rule derives `certificate` from `register`. A `load` of the revoked row with only a later day of issue exits with 0, and the part passes. A `sync` is refused.

## Cause

The mend of B1736 looked for the old row only in `certificate`.

## Fix

The peer's own rules are asked which certificates the write's rows of each relation give by themselves. If those have the new certificate and lack the old, the day of issue has only moved.
