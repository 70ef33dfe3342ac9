# B226: A VEX with an empty entry deleted its product's bill, and made it raw

- Status: mended
- Promises: P72, P99
- Tests: AmbiguousBillTest, ReimportTest

## How it showed

A tester of the clients found it on real nodes, in plain use. A VEX with no components and `"dependencies": [{"ref": "PUMP"}]` was imported with exit code 0, and the audit lost an uncertified seal. This breaks P72, P99 of [the promises](../../acceptance/promises.md).

## Cause

The fix of B36 asked for `--force` for each bill in a report of vulnerabilities, except an empty one.

## Fix

An empty bill in such a report needs `--force` like any other.

## Test

`AmbiguousBillTest.norIsItsEmptyEntryAWholeBill` and the tester's case fail without the fix.

## Cost

None.

## Attempts to break it

A tester who did not write the fix imported reports with an empty entry for the product: in JSON, in XML, and beside an excluded component. Each was refused, and the bill stayed. A report with no entry changed nothing, and a whole bill with vulnerabilities and a `complete` composition was accepted.
A document whose list of `vulnerabilities` is empty counts as an ordinary bill, so its empty entry still makes the product raw.
