# B712: a waived non-member's part is revoked, and the digest says "no change"

- Status: mended
- Promises: P112
- Tests: MonitorTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

TAPE is vouched for, and has an old waiver. It is revoked, and now rests on that waiver alone. Nothing is told. For a member's part it is told as changed. Shown in 2 of 2 runs; the control passes.

## Cause

cli/monitor/Comparison.java:118 ignores the note and the last day, and a non-member's status never shows a revocation. Line 75 likewise misses an expiring part's new products.

## Fix

The monitor compares a row's reasons, and an accepted row's note. A part that has lost its buyer's word has `not_vouched_for`, under any release's rules. An expiring part's new products are told too.

Shown by `MonitorTest.aPartThatComesToRestOnItsWaiverAloneIsTold`.
