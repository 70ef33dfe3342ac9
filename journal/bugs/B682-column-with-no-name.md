# B682: a column with values and no name is ignored without a word

- Status: mended
- Promises: P155
- Tests: files/column_with_no_name.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

Certificate.csv has an unnamed column between two named ones, as under a merged heading. It says `withdrawn`. The certificate is loaded, and no column is mentioned. Shown in 3 of 3 runs; the control passes.

## Cause

RowReader.java:75 passes over empty names. Name such a column by its place once it has a value.

## Fix

Every unread column of a table that can pass a part is judged by its values, whatever its name: a word that ends a row, or marks that only some rows have. Names are matched by their letters, and a column with none is known by its number. See [the decision](../accounting-for-lines.md).
