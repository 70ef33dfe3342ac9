# B1990: a second source under `SupplierAlt` is not audited

- Status: mended
- Promises: P155, P157
- Tests: audits/second_source_with_a_joined_mark.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at 34c0b499. `sync` ignores the column, and DOOR passes. It takes `VendorAlternate` too.

## Cause

The mend of B1827 found `alt` at the end of any name. That of B1935 finds it anywhere, but only after something that is no letter.

## Fix

`alt`, `alternate` and `alternative` count at the end of a name again.
