# B2060: a base quantity that is given once holds for too few lines

- Status: mended
- Promises: P157, P167
- Tests: ColumnContractTest

## How it showed

A trial with the shapes of real exports found it at 9c8c6f1b. An indented bill gave its base quantity only on the product's own line, and a total was ten times too large. B684 had mended one layout. The trial's file was not at hand, so every layout that fits its description is tested.

## Fix

An unmapped column is refused. With `columns.per`, so are a blank below a base quantity that may hold for it, a line whose base differs from its product's, and a product whose own quantity is neither one nor its base. See [the decision](../a-contract-for-columns.md).
