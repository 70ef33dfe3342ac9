# B2203: an import takes 31 of a product's 32 lines away with no option

- Status: mended
- Promises: P175, P178
- Tests: SetbacksTest

## How it showed

Only an empty document was refused. One that a filter had left with a single line was saved, and the failing product passed.

## Fix

A much shorter document needs `--allow-removals`. See [the decision](../document-editions.md).
