# B1028: with `ragged = true`, a bare comma takes a withdrawn certificate past `skip`

- Status: mended
- Promises: P157, P164
- Tests: files/ragged_line_escapes_its_filter.py

## How it showed

An independent test of the feeds found it at a82eeb51. It needs an unusual setting.

The issuer is `Skycert, Inc.`, with no quotes, so `Status` is read as `Inc.`. The withdrawn certificate is saved with no warning, and its part passes. With `only`, such a line of a bill is dropped, with its expired part (seen once). Shown in 3 of 3 runs; the control passes.

## Cause

`RowReader.checkWidth` returns at once for a ragged file. Refuse a surplus field that is not blank, if a column that is read or tested stands after an ignored one.

## Fix

With `ragged`, a surplus value is refused if any column is tested, or one that is read follows one that is not. See [the decision](../accounting-for-lines.md).
