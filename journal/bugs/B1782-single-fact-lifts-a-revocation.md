# B1782: a write of single facts lifts a revocation by a later day of issue

- Status: open
- Promises: P136, P158
- Tests: audits/single_fact_lifts_a_revocation.py
- Kind: false-pass
- Symptom: A revoked part passes again if `POST /facts` adds its certificate with only a later `issued`, though a load of that row is refused.

## How it showed

The mend of B1736 left it.

## Cause

`LiftedRevocationCheck` tells a true reissue by the old row beside it in the files. A write of single facts has no files, so it is always taken for one. No mend was tried.
