# B1827: a second source under `Supplier 2` is not audited

- Status: open
- Promises: P155, P157
- Tests: audits/second_source_in_a_column.py
- Kind: false-pass
- Symptom: A product passes though its bill names an uncertified second source in a column such as `Supplier 2`. The command only says that it ignores the column.
- Workaround: Give each source a line of its own.

## How it showed

An independent test of the feeds found it at fae2f5a7. The second source is listed in `outside`, and has no certificate. `sync` exits with 0, and DOOR passes. With a line for each source, it fails.

## Cause

`RowReader.watch` looks for another column of suppliers only if the file has no `supplier`.
