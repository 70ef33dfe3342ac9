# B668: `only` hides a second header, and all below it

- Status: mended
- Promises: P154, P157
- Tests: files/second_header_in_another_order.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

Two plants' exports are joined, and the second has two columns swapped. Its header and all its lines fail `only`, and are left out. DOOR passes without the expired PIN. Shown in 3 of 3 runs; the control passes.

## Cause

CsvFile.java:176 knows a repeated header only if it is the same. Refuse a row that has all the wanted names in another order, before the filters run.

## Fix

A row with several of the header's names is the header again, or else is refused, before any filter runs. See [the decision](../accounting-for-lines.md).
