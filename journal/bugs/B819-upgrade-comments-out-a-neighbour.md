# B819: `rules upgrade` also comments out the statement beside one that the member struck out

- Status: mended
- Promises: P152
- Tests: RandomUpgradeTest

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

A member with standard-0.2.0.dl has struck out every statement about EN 9100. A part's AS9100 certificate is revoked under the name JIS Q 9100, and is a finding. After `rules upgrade` it passes. Shown in 3 of 3 runs; the control passes.

## Cause

StandardUpgrade.java:138 writes `% Left out:` before a statement, with no line break after it. standard.dl has two `same_standard` facts on each line, so the second is lost too. Every later upgrade will do the same. End the comment with a line break.

## Fix

Each comment is ended, and the merged text is read back and held against the statements that were meant.
