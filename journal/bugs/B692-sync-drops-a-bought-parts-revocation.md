# B692: `sync` drops a live revocation of a non-member's part

- Status: open
- Promises: P158
- Tests: audits/sync_drops_a_bought_parts_revocation.py
- Kind: false-pass
- Symptom: `sync` drops a live revocation of a non-member's part.

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

TAPE from Stickwell is revoked, and is in part.csv, as buyers' lists often have it. An empty revoked.csv syncs without `--allow-removals`, and the door passes. Shown in 3 of 3 runs; the control passes.

## Cause

DroppedRevocationCheck.java:55 guesses from `part` whose site certificate covers it, but `vouched_for` never reads `part`. Count every site certificate that could cover it.
