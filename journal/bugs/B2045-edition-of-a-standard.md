# B2045: a standard with its edition fails every part, and the load says nothing

- Status: mended
- Promises: P162
- Tests: LoadChecksTest

## How it showed

Certificates to `AS9100D` loaded with no note, and their parts were `standard not accepted`.

## Cause

Names must match exactly.

## Fix

A load names a new, unexpired certificate whose standard is not accepted but is like one that is. See [the design](../revocations-always-bite.md).
