# B2035: a waiver for one product covers all

- Status: mended
- Promises: P155, P157
- Tests: ColumnContractTest

## How it showed

A trial with the shapes of real exports found it at 9c8c6f1b. A waiver had `RIG` under `Product`. That column was passed over, so `DOOR` passed too.

## Fix

`waiver` has the column `product`, which can't be ignored. Under older rules, it is refused like any unknown column. See [the decision](../a-contract-for-columns.md).
