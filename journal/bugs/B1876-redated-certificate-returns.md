# B1876: a revoked certificate passes if it leaves the register and returns redated

- Status: mended
- Promises: P136, P158
- Tests: RevocationNightsTest, RevocationHistoriesTest

## How it showed

An independent test of the mends to the feeds suspected it. Both writes are saved. A certificate that was redated under `EN 9100` in one write was reported with it, and is now refused.

## Cause

The gate compares a write with the facts just before it.

## Why it was left open at first

The facts and the second write are just those of a true new certificate after the revoked one has been cleared away, which P136 and P140 say holds. Only a stored history of certificates could tell them apart, and that was not tried.

## Fix

The node keeps a revoked certificate that leaves the register in `former_certificate`, and compares new rows with it. See [the design](../revocations-always-bite.md).
