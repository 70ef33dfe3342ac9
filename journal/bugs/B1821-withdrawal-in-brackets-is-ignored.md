# B1821: a certificate with a day under `Date (withdrawn)` counts

- Status: mended
- Promises: P155, P157
- Tests: audits/withdrawal_in_brackets_is_ignored.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at fae2f5a7. `sync` exits with 0, and the part passes. It also takes `Fraud` under `Reason (if suspended)`, and `1` in every row under `Status (1 = blocked)`. Without the brackets, all four files are refused.

## Cause

Since the mend of B1721, `ColumnNames.words` drops a remark in brackets. So `UnreadColumns.watch` no longer sees a word of ending there, and not only no longer turns the flag round.

## Fix

Brackets that mention an end, or explain codes, are not interpreted. A field under them must be blank, say in words that its row is in force, or answer the name outside them, as `Y` does under `Active (N = expired)`. Any other is refused, and `only` or `ignore` chooses.
