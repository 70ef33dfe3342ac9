# B714: `quantities` drops the bill of an assembly that moved to a non-member

- Status: open
- Promises: P75
- Tests: audits/total_leaves_out_a_subcontracted_bill.py
- Kind: answer
- Symptom: `quantities` drops the bill of an assembly that moved to a non-member.

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

PANEL, with 10 rivets, moves to a subcontractor and stays in part.csv. The door's rivets fall from 24 to 4, complete and unremarked. `upstream` and `where-used` still follow that bill. Shown in 2 of 2 runs; the control passes.

## Cause

DossierRules.java:127 and 134 stop at `makes(C)`, while `source` goes on. `BoughtPartCheck` holds that a row in `part` is no sign of making it. Give no total there, or follow the bill.
