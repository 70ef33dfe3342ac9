# B695: `rules upgrade` comments out a rule that the member kept

- Status: mended
- Promises: P105
- Tests: RandomUpgradeTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

A member on 0.2.0 has struck out EN 9100. The upgrade says "Its own rules and exports stay". A part revoked under JIS Q 9100 then passes. Shown in 3 of 3 runs; the control passes.

## Cause

StandardUpgrade.java:138 writes `% Left out:` with no line feed after it, and standard.dl has two `same_standard` facts on a line. End the comment, and compare the result's statements with those intended.

## Fix

Each comment is ended, and the merged text is read back and held against the statements that were meant.
