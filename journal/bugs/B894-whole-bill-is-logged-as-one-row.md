# B894: a whole bill is logged as one row

- Status: mended
- Promises: P92
- Tests: DisclosuresTest, access/whole_bill_is_logged_as_one_row.py

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

A rival asks `form__bill@maker("B-1", …)`, and gets all 200 lines, with quantities and suppliers. The maker's log says that one row of `component` left. Asked through `component`, it says 200. Shown in 3 of 3 runs; the control passes.

## Cause

Each relation behind a dossier was given the number of packed tuples.

## Fix

`PackedRows` counts the rows inside each pack, in the walk, the tables and an auditor's own reads.
