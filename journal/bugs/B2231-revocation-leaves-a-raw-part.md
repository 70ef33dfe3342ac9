# B2231: a revocation is dropped while its part stays in `raw`

- Status: mended
- Promises: P158
- Tests: RevocationNightsTest

## How it showed

A maker took a revoked part out of `part` and `revoked`, but not out of `raw`. Its status became `not listed by its maker`, which a buyer's waiver with no `reasons` accepted. Of 200 random histories on real nodes, 18 ended so.

## Cause

The gate did not count `raw` among the lists that a part must leave. A part that has left it too has unknown contents, which such a waiver does not accept.

## Fix

A revocation counts while its part is in `raw`, and the part can't return there, or with only a bill, without it. Another way is to show `former_revocation` in `evidence`. That would also stop a waiver that names `not_listed no_bill unknown_contents`, but adds a lookup to every part of every audit. It was not built.
