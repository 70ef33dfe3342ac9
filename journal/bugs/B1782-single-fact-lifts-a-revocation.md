# B1782: a write of single facts lifts a revocation by a later day of issue

- Status: mended
- Promises: P136, P158
- Tests: audits/single_fact_lifts_a_revocation.py, RevocationNightsTest

## How it showed

The mend of B1736 left it.

## Cause

`LiftedRevocationCheck` tells a true reissue by the old row beside it in the files. A write of single facts has no files, so it is always taken for one.

## Fix

One rule holds for every way in: a reissue with the same last day needs the old row in the same write. Otherwise the write needs `allow_removals`.
A program that adds such a reissue alone must now send both rows. If an earlier write has removed the old row, the new one counts at every door, as P136 says.
