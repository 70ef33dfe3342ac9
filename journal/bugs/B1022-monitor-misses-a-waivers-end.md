# B1022: while any audit is incomplete, the monitor does not warn that a waiver is about to end

- Status: mended
- Promises: P112, P186
- Tests: MonitorTest

## How it showed

An independent test of the monitor found it at a82eeb51. It needs plain use.

HATCH has an unknown supplier, so portfolios are incomplete. In DOOR, PIN's waiver and Stickwell's site certificate end in 5 days. `expiring DOOR 30` is complete, and lists both. The digest says "0 expiring within 30 days". Shown in 3 of 3 runs; the control passes.

## Cause

`Comparison.isSettled` takes an accepted row only if `open` has it, and an incomplete portfolio never adds an accepted row to `open`. B698 and B709 are the like for findings. Have the form say which accepted rows are settled too.

## Fix

Accepted rows say whether they are [settled](../reasons.md) too, and the monitor warns of those.

Shown by `MonitorTest.anUnknownSupplierHidesNothingAboutANonMembersPart`.
