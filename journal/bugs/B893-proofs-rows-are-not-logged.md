# B893: rows that leave in a proof are not in the disclosure log

- Status: open
- Promises: P92
- Tests: access/proofs_rows_are_not_logged.py
- Kind: security
- Symptom: Rows that leave in a proof are not in the disclosure log.

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

Under the standard rules, a rival asks `why` of a row of `source@maker`. The proof has the row of `component`, with the quantity and the non-member's name. The maker's log has only one row of `source`, which holds neither. Shown in 3 of 3 runs; the control passes.

## Cause

LocalPeers.java:316 logs only the relations that were called. ProofSteps.java:40 adds each exported premise, and counts none. Fix: count each step that is shown against its relation.
