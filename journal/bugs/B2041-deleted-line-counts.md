# B2041: a line that says Delete is added

- Status: mended
- Promises: P155, P157
- Tests: ColumnContractTest

## How it showed

A trial with the shapes of real exports found it at 9c8c6f1b. A column `Action` had `Add` and `Delete`, and both lines were loaded.

## Fix

Every column must be accounted for. See [the decision](../a-contract-for-columns.md).
