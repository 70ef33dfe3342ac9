# B670: a line that ends before it starts is taken for one that has ended

- Status: mended
- Promises: P157, P166
- Tests: files/line_that_ends_before_it_starts.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

A line is valid from 3/15/2024 to 12/31/1940, which is what a spreadsheet makes of an ERP's open end, 12/31/40. It is left out, and DOOR passes without the expired PIN. Shown in 3 of 3 runs; the control passes.

## Cause

Validity.java:80 knows only 1970-01-01 and years up to 1904, and never compares a line's two days. Refuse an end that is well before its start.

## Fix

An end before the eve of the start, before 1970, or on the last day of a year before 2000 is refused. See [the decision](../accounting-for-lines.md).
