# B1827: a second source under `Supplier 2` is not audited

- Status: mended
- Promises: P155, P157
- Tests: audits/second_source_in_a_column.py, DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at fae2f5a7. The second source is listed in `outside`, and has no certificate. `sync` exits with 0, and DOOR passes. With a line for each source, it fails.

## Cause

`RowReader.watch` looks for another column of suppliers only if the file has no `supplier`.

## Fix

A bill is refused if it has a value in a column that is named like its supplier's or part's, with a number or a word such as `Alternate`. The refusal advises a line for each source, or `ignore`.
`Supplier name` and `Manufacturer` are not refused, since most exports repeat the one source so.
