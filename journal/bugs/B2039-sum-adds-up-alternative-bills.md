# B2039: `repeated = sum` adds up alternative bills

- Status: mended
- Promises: P157, P167
- Tests: ColumnContractTest

## How it showed

A trial with the shapes of real exports found it at 9c8c6f1b. An export had the alternatives `01` and `02` of one bill. The total was 12, and not 6.

## Fix

The column is refused until it is accounted for. If `only` takes several of its values, lines that differ in it are added only if `ignore` names it too. See [the decision](../a-contract-for-columns.md).
