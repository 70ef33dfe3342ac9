# B1875: a column that matters is ignored if its name has no known word

- Status: mended
- Promises: P155, P157
- Tests: ColumnContractTest, DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds suspected it. The reader takes a past day under `Date (surrendered)`. `Flag (1 = hold)`, `Supplier II` and `Approved vendors` were reported too.

## Cause

Only the meaning of its name tells such a column from `Printed` or `Supplier name`.

## Why it stayed open

Longer lists of words were tried (B1821, B1826, B1827, B1935, B1936). Each left other words, and refused harmless columns (B1728). To refuse every unread column would be whole, but P154 and P155 have an ordinary export load with its extra columns.

## Fix

Every column must be accounted for, so an unknown name is refused. See [the decision](../a-contract-for-columns.md).
