# B1721: a certificate with `N` under `Active (N = expired)` counts

- Status: mended
- Promises: P155, P157
- Tests: audits/legend_turns_a_flag_round.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. `sync` exits with 0, and the part passes. A dry run also takes `No` under `Valid (not expired)` and `0` under `Status (0 = blocked)`. 8402eae0 refuses all three.

## Cause

Since the mend of B1526, a word of ending anywhere in a name, even in brackets, makes `UnreadColumns.watch` take "no" for the good value.

## Fix

A remark in brackets is no longer read as part of a column's name.
