# B231: `verify` called an honest incomplete record of a query with `limit` false

- Status: mended
- Promises: P98
- Tests: FindingTest

## How it showed

A tester of the clients found it on real nodes, in plain use. A query with `order by X limit 1` was recorded while a peer was down. Once that was back, `verify` exited with 5. This breaks P98 of [the promises](../../acceptance/promises.md).

## Cause

It took the rows of an incomplete answer for a subset of the full one. Under a limit they are true, but need not be the first.

## Fix

It shows the difference, says that the record was not a full audit, and exits with 3.

## Test

`FindingTest.anIncompleteRecordWithALimitMayHaveOtherRows` and the tester's script fail without the fix.

## Cost

A forged incomplete record of such a query also gets 3, and not 5. It never verifies.

## Attempts to break it

A tester who did not write the fix made records while a peer was down, with `limit` alone, with `desc`, with `order by` alone, with `count`, with `min` and with a negation. `verify` exited with 3 for each. With a forged row, those with no limit got 5, and so did a complete record with a limit.
A forged incomplete record also got 3 when its ordered query had no limit, but a relation named `credit_limit`. No forged record verified.

Since then the name of a relation no longer counts as a limit, and `FindingTest` has a row for that.

A second tester who did not write the fix recorded incomplete answers with a line break or a comment after `limit`, and with `X < 9limit 1`, which the parser accepts. The run timed out before `verify` gave a result. By reading alone, the pattern misses that last limit, so an honest record would get 5.
With the present pattern, a tester who did not write the fix saw `verify` exit with 3 for an honest incomplete record with `X < 9limit 1`.
