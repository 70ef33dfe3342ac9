# B710: any waiver hides a coming change of bill from `expiring`

- Status: mended
- Promises: P74, P147
- Tests: AcceptedFindingsTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs an unusual setting.

By Rivet Co's own rule, LATCH gets an uncertified clip in 10 days. LATCH is certified, and Acme has a left-over waiver for it. `expiring DOOR 30` gives the all-clear, yet the door fails on that day. Shown in 2 of 2 runs; the control passes.

## Cause

Judgement.java:232 waives `its bill changes on …`, and takes the waiver's last day. Line 304 also never looks ahead below a part that is waived today. No waiver should close that row.

## Fix

`Foresight.watchBill` looks for a change of bill in every part that passes or is accepted, and no waiver closes what it finds.

Shown by `AcceptedFindingsTest.noWaiverHidesAComingChangeOfBill`.
