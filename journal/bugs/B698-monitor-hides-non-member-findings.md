# B698: one unknown supplier hides all non-members' findings from the monitor

- Status: mended
- Promises: P112
- Tests: MonitorTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

HATCH has a supplier that is not in `outside`, so portfolios are incomplete. Acme revokes TAPE from Stickwell. `audit DOOR` is complete and fails. The digest has no change and "0 findings". A supplier's new non-member is hidden too. Shown in 3 of 3 runs; the control passes.

## Cause

PortfolioRow.java:33: `OWN_FAULT` lacks `bought from …`, which the buyer itself shows. Tell each settled row, and do not match words.

## Fix

The form says which rows are [settled](../reasons.md), and the monitor no longer matches words.

Shown by `MonitorTest.anUnknownSupplierHidesNothingAboutANonMembersPart`.
