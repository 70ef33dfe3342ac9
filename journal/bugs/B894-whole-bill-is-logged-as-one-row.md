# B894: a whole bill is logged as one row

- Status: open
- Promises: P92
- Tests: access/whole_bill_is_logged_as_one_row.py
- Kind: operations
- Symptom: A whole bill is logged as one row.

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

A rival asks `form__bill@maker("B-1", …)`, and gets all 200 lines, with quantities and suppliers. The maker's log says that one row of `component` left. Asked through `component`, it says 200. Shown in 3 of 3 runs; the control passes.

## Cause

LocalPeers.java:337 gives each relation behind a dossier the number of packed tuples. Every form's entries for `component` and `evidence` are counted so. Fix: count the rows inside each pack.
