# B1486: a certificate that is marked N counts, if its column has two other short codes

- Status: open
- Promises: P155, P157
- Tests: audits/flag_beside_two_other_codes.py
- Kind: false-pass
- Symptom: A certificate counts though a column such as `Approval` marks it `N` among `Y`s, if two other rows there have codes such as `P` and `?`.
- Workaround: Name the column under `only` in the mapping file.

## How it showed

An independent test of the feeds found it at 68a74ac1. `sync` only names the column as ignored, and the part passes. With Y, N and P alone it is refused.

## Cause

Since the mend of B1327, `UnreadColumns.Marks` takes any two other short fields for a list of codes, whatever the column's name, and however few rows have them.
