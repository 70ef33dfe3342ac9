# B679: a column of suppliers is ignored in favour of the default

- Status: mended
- Promises: P155
- Tests: files/supplier_column_ignored_for_the_default.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

The column is called `Supplier Name`, and the mapping has `defaults.supplier = self` for blanks. The column is only named as ignored. With a site certificate, and all materials in `part` and `raw`, the expired PIN passes as acme's. Shown in 3 of 3 runs; the control passes.

## Cause

RowReader.java:380 makes a column with a default optional, and UnreadColumns does not watch names such as supplier, vendor or qty. Watch them when the relation's own column is absent.

## Fix

Where a default stands for an absent column, the ignored columns are watched for its name, and for members' names. See [the decision](../accounting-for-lines.md).
