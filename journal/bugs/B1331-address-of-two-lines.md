# B1331: a cell of two lines with a comma in it is taken for a stray quote

- Status: mended
- Promises: P154, P213
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the clients found it at cc548139. outside.csv has `supplier,Address`, and an address is `1 Main St`, a line break, and `Springfield, IL`, rightly quoted. It is refused, from a DataFrame too, and no mapping helps. Release 0.2.0 does the same.

## Cause

Each of the cell's lines has as many commas as a row.

## Fix

A cell is prose if a space follows each of its separators, and no field so far has begun with one.
