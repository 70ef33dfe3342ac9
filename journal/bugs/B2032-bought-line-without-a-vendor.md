# B2032: a bought line with no vendor becomes the peer's own certified part

- Status: mended
- Promises: P155, P157
- Tests: ColumnContractTest, MappingFileTest

## How it showed

A trial with the shapes of real exports found it at 9c8c6f1b. With `defaults.supplier = self`, a line that said `Buy` under `Make/Buy` and had no vendor passed under the peer's site certificate.

## Fix

The column is refused until the mapping accounts for it. `made` names the lines that need no supplier, and the guide teaches it in place of the default. See [the decision](../a-contract-for-columns.md).
