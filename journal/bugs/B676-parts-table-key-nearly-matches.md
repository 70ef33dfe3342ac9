# B676: a table's key that nearly matches turns a bought part into the peer's own

- Status: mended
- Promises: P157, P168
- Tests: files/parts_table_key_nearly_matches.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

The bill has `00500120`, and the table of parts, kept in a spreadsheet, has `500120`. With `defaults.supplier = self`, a site certificate, and that material in `part` and `raw`, rivet-co's expired PIN passes as acme's. Shown in 3 of 3 runs; the control passes.

## Cause

CrossReference.java:126 looks up exact keys, and no check of names sees the tables. Refuse a miss that has a key's skeleton, as RowFilter does.

## Fix

A miss in either table that has a key's skeleton is refused. See [the decision](../accounting-for-lines.md).
