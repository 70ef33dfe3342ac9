# B2040: a base quantity under SAP's field name is ignored

- Status: mended
- Promises: P155, P157
- Tests: ColumnContractTest

## How it showed

A trial with the shapes of real exports found it at 9c8c6f1b. `BMENG` was 100, and the total 400 in place of 4.

## Fix

Every column must be accounted for. See [the decision](../a-contract-for-columns.md).
