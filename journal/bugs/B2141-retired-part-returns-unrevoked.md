# B2141: a revoked part leaves with its revocation, and returns without it

- Status: mended
- Promises: P158
- Tests: RevocationNightsTest, RevocationHistoriesTest

## How it showed

One sync lacked a part and its revocation, which needed no flag. The next had the part again, and it passed on the site's certificate.

## Cause

The gate compared a write only with the facts just before it.

## Fix

The node keeps such a revocation in `former_revocation`, and refuses the part's return without it. See [the design](../revocations-always-bite.md).
