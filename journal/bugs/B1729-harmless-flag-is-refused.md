# B1729: certificates with `No` under `ITAR` are refused

- Status: mended
- Promises: P154, P155
- Tests: audits/harmless_flag_is_refused.py, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. `Yes` under `Copy on file` and `N` under `Safety critical` are refused too. 0.2.0 and 8402eae0 take them.

## Cause

The mend of B1592 refuses every column of flags whose name it does not know.

## Fix

`UnreadColumns.PROPERTIES` lists whole names of flags that withdraw nothing, such as `ITAR`, `Safety critical` and `Copy on file`. Those columns are ignored and named.
A flag under an unknown name is still refused, on purpose: by its values alone it can't be told from `X` under `SPERR` (B1592).
