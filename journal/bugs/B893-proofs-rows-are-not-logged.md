# B893: rows that leave in a proof are not in the disclosure log

- Status: mended
- Promises: P92
- Tests: access/proofs_rows_are_not_logged.py

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

Under the standard rules, a rival asks `why` of a row of `source@maker`. The proof has the row of `component`, with the quantity and the non-member's name. The maker's log has only one row of `source`, which holds neither. Shown in 3 of 3 runs; the control passes.

## Cause

The log counted only the relations that were called.

## Fix

Each step that shows a relation is counted against it. A step that was made but not chosen for the proof counts too, so the number may be too high.
