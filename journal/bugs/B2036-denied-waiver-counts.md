# B2036: a denied waiver counts

- Status: mended
- Promises: P155, P157
- Tests: ColumnContractTest

## How it showed

A trial with the shapes of real exports found it at 9c8c6f1b. A waiver's `Decision` was `Denied`, and the product passed.

## Fix

Every column must be accounted for, and `only` and `skip` list its values. See [the decision](../a-contract-for-columns.md).
