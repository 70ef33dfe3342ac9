# B231: `verify` called an honest incomplete record of a query with `limit` false

Status: mended

## How it showed

A tester of the clients found it on real nodes, in plain use. A query with `order by X limit 1` was recorded while a peer was down. Once that was back, `verify` exited with 5. This breaks P98 of [the promises](../../docs/promise-list.md).

## Cause

It took the rows of an incomplete answer for a subset of the full one. Under a limit they are true, but need not be the first.

## Fix

It shows the difference, says that the record was not a full audit, and exits with 3.

## Test

`FindingTest.anIncompleteRecordWithALimitMayHaveOtherRows` and the tester's script fail without the fix.

## Cost

A forged incomplete record of such a query also gets 3, and not 5. It never verifies.
