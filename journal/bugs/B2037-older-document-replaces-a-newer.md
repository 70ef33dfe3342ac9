# B2037: an older version of a document replaces a newer one

- Status: mended
- Promises: P175, P178
- Tests: SetbacksTest

## How it showed

Version 2 adds an expired PIN. Version 1 is imported after it, and DOOR passes.

## Fix

The peer records each product's serial number, version and time, and an older document needs `--force`. See [the decision](../document-editions.md).
