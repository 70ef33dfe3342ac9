# B681: a flag that is not set counts as set

- Status: mended
- Promises: P155, P157
- Tests: files/flag_that_is_not_set.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

Certificate.csv has a column `Active`, with X for yes and a blank for no. Expected a refusal. The inactive certificate is loaded, and its part passes. Shown in 3 of 3 runs; the control passes.

## Cause

UnreadColumns.java:67 takes every blank for harmless, though it knows X as a flag. Refuse a column of state that has both flags and blanks.

## Fix

Every unread column of a table that can pass a part is judged by its values, whatever its name: a word that ends a row, or marks that only some rows have. Names are matched by their letters, and a column with none is known by its number. See [the decision](../accounting-for-lines.md).
