# B1821: a certificate with a day under `Date (withdrawn)` counts

- Status: open
- Promises: P155, P157
- Tests: audits/withdrawal_in_brackets_is_ignored.py
- Kind: false-pass
- Symptom: A withdrawn certificate counts, if only the brackets in a column's name say so, as in `Date (withdrawn)` or `Code (1 = valid; 2 = suspended)`.
- Workaround: Leave such rows out with `skip` or `only` in the mapping file.

## How it showed

An independent test of the mends to the feeds found it at fae2f5a7. `sync` exits with 0, and the part passes. It also takes `Fraud` under `Reason (if suspended)`, and `1` in every row under `Status (1 = blocked)`. Without the brackets, all four files are refused.

## Cause

Since the mend of B1721, `ColumnNames.words` drops a remark in brackets. So `UnreadColumns.watch` no longer sees a word of ending there, and not only no longer turns the flag round.
