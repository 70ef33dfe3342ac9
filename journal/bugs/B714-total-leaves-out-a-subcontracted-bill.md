# B714: `quantities` drops the bill of an assembly that moved to a non-member

- Status: mended
- Promises: P75
- Tests: AcceptedFindingsTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

PANEL, with 10 rivets, moves to a subcontractor and stays in part.csv. The door's rivets fall from 24 to 4, complete and unremarked. `upstream` and `where-used` still follow that bill. Shown in 2 of 2 runs; the control passes.

## Cause

DossierRules.java:127 and 134 stop at `makes(C)`, while `source` goes on. `BoughtPartCheck` holds that a row in `part` is no sign of making it. Give no total there, or follow the bill.

## Fix

In the standard rules, a row in `part` no longer makes a bought part's bill that of a namesake. `makes` needs it to be a product, or used as the member's own, or built from the bought one. So totals follow the bill. The buyer must run `rules upgrade`: the origin can't tell the two cases apart.

Shown by `AcceptedFindingsTest.totalsFollowASubcontractedBillAndStopAtAMemberInOutside`.
