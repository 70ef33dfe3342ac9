# B700: `expiring` misses a non-member's part whose standard lapses

- Status: mended
- Promises: P74, P147
- Tests: AcceptedFindingsTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs an unusual setting.

Acme's own rule accepts ISO 9001 for 10 more days, and Stickwell has only that. `expiring DOOR 30` gives the all-clear, yet the door fails in 11 days. Shown in 3 of 3 runs; the control passes.

## Cause

Judgement.java:250 uses today's accepted standards for a vouched part, and never the outlook. The monitor asks the same code.

## Fix

`Foresight` follows a buyer's word day by day, as it does a pass, if the origin or the buyer has dated rules. It does the same for waivers that a dated rule gives.

Shown by `AcceptedFindingsTest.anAcceptedPartIsDueWhenADatedRuleEndsWhatItRestsOn`.
