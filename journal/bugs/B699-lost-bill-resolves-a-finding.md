# B699: an emptied bill under a waiver "resolves" a revoked part, and all passes

- Status: mended
- Promises: P112, P137
- Tests: MonitorTest, AcceptedFindingsTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

SPRING's expiry is waived, and WIRE inside it is revoked. Rivet Co's bom.csv is empty one night. The digest says "1 resolved … 0 findings", and `audit --all` exits with 0. Nothing mentions the missing bill. Shown in 3 of 3 runs; the control passes.

## Cause

Judgement.java:320 gives only the first reason, and line 232 waives it. The manual lets a waiver accept whatever is found, but this is never shown. Put unknown contents in the status or note, and resolve nothing below them.

## Fix

An outcome has [all its reasons](../reasons.md), and an accepted row's status shows each. The waiver still accepts the part, as the interface says. The monitor keeps a finding open while a part whose contents have since become unknown may hide it, and the console calls it out of sight.

Shown by `MonitorTest.aLostBillResolvesNothingInsideItButARepairElsewhereIsTold` and `AcceptedFindingsTest.aWaivedPartShowsThatItsBillIsMissing`.
