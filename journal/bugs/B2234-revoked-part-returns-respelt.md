# B2234: a revoked part returns in another spelling, without its revocation

- Status: mended
- Promises: P158
- Tests: RevocationNightsTest

## How it showed

`NUT-0Q` left with its revocation. A later sync had `nut-0q` with the revoked certificate, and needed no flag.

## Cause

Only the exact number was looked up in `former_revocation`.

## Fix

Added numbers are matched with it as they are with `revoked`, by their skeletons. A write that adds a number reads that table whole, if it has any rows.
