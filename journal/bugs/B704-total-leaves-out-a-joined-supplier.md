# B704: `quantities` is short when a supplier in `outside` has joined

- Status: mended
- Promises: P75, P138
- Tests: AcceptedFindingsTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

Acme lists PANEL as raw, and its supplier, now a member, in `outside`. The audit says that nothing inside was audited. `quantities` gives 4 rivets and exits with 0; the bills make 24. Shown in 3 of 3 runs; the control passes.

## Cause

QuantityTotals.java:340 takes the buyer's `raw`, or its bill, for the member's part. Treat it as `Judgement.unknownContents` does.

## Fix

A line from a member that its buyer lists in `outside` makes the part's contents unknown, whatever the buyer says of it. No part then has a total.

Shown by `AcceptedFindingsTest.totalsFollowASubcontractedBillAndStopAtAMemberInOutside`.
