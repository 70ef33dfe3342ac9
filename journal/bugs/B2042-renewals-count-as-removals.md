# B2042: renewals count as removals

- Status: mended
- Promises: P153, P158
- Tests: SlipGateTest

## How it showed

20 of 120 certificates got later days, and the sync was refused. The flag that it advised also let a revocation go.

## Cause

The guard counted rows.

## Fix

A dropped row is not counted if an added one gives it a later expiry or another quantity. Revocations have a flag of their own. See [the design](../revocations-always-bite.md).
