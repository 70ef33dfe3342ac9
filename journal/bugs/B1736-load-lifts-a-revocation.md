# B1736: `load` lifts a revocation by a later day of issue

- Status: mended
- Promises: P136, P158
- Tests: audits/load_lifts_a_revocation.py

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. It is B1595 for a member whose job runs `load`. The command exits with 0, and the part passes. 0.2.0 and 8402eae0 do the same.

## Cause

`LiftedRevocationCheck.isOnlyRedated` takes a row beside the old one for a reissue. After `load` the old row always stays, even if the file lacks it.

## Fix

In an upload, only an old row that the files give too marks a reissue. So a `load` of a true reissue with the same last day needs the old row beside it.
