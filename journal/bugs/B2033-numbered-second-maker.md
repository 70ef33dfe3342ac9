# B2033: a second maker in numbered columns is not audited

- Status: mended
- Promises: P155, P157
- Tests: ColumnContractTest

## How it showed

A trial with the shapes of real exports found it at 9c8c6f1b. The expired part stood under `MPN_1`, and the product passed.

## Fix

Every column must be accounted for. See [the decision](../a-contract-for-columns.md).
