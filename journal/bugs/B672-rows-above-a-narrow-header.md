# B672: rows above a narrow file's header are lost without a word

- Status: mended
- Promises: P154, P157
- Tests: files/rows_above_a_narrow_header.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

Product.csv was sorted with its header: `DOOR`, `id`, `WING`. DOOR is taken for a title, so the audit of all products has no findings. B532's file notes this gap, but the known issues and limits do not. Shown in 3 of 3 runs; the control passes.

## Cause

CsvFile.java:235 needs three full columns, or a day or number. The mapping's tables have the same gap. Refuse a line above the header that fills every needed column, and say how many lines of title were skipped.

## Fix

A line above the header that could be a row is refused, unless `Title` finds it evidently a title. Each title is reported. See [the decision](../accounting-for-lines.md).
