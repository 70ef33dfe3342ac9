# B712: a waived non-member's part is revoked, and the digest says "no change"

- Status: open
- Promises: P112
- Tests: audits/monitor_misses_a_revoked_cover.py
- Kind: answer
- Symptom: A waived non-member's part is revoked, and the digest says "no change".

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

TAPE is vouched for, and has an old waiver. It is revoked, and now rests on that waiver alone. Nothing is told. For a member's part it is told as changed. Shown in 2 of 2 runs; the control passes.

## Cause

cli/monitor/Comparison.java:118 ignores the note and the last day, and a non-member's status never shows a revocation. Line 75 likewise misses an expiring part's new products.
