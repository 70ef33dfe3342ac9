# B1486: a certificate that is marked N counts, if its column has two other short codes

- Status: mended
- Promises: P155, P157
- Tests: audits/flag_beside_two_other_codes.py

## How it showed

An independent test of the feeds found it at 68a74ac1. `sync` only names the column as ignored, and the part passes. With Y, N and P alone it is refused.

## Cause

Since the mend of B1327, `UnreadColumns.Marks` takes any two other short fields for a list of codes, whatever the column's name, and however few rows have them.

## Fix

The mend of [B1327](B1327-codes-are-taken-for-flags.md) is undone.
