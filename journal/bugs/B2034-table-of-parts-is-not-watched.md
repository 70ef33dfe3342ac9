# B2034: further columns of the table of parts are not watched

- Status: mended
- Promises: P155, P157
- Tests: ColumnContractTest

## How it showed

A trial with the shapes of real exports found it at 9c8c6f1b. The table had the expired part under `Alternate part`, and the product passed.

## Fix

The contract holds for the mapping's own tables too. See [the decision](../a-contract-for-columns.md).
