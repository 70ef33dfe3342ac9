# B163: `verify` passed a record with a repeated row

- Status: mended
- Promises: P98
- Tests: AuditRecordTest

## How it showed

A tester of the clients found it on real nodes. The one row of `quantities` was doubled, and the digest computed again. `verify` exited with 0, and said that the peers give exactly those two rows. This breaks P98 of [the promises](../../acceptance/promises.md).

## Cause

The rows were compared as sets.

## Fix

A record with one row twice is refused when it is read.

## Test

`AuditRecordTest.aRecordWithOneRowTwiceIsRefusedWhateverItsDigest` fails without the fix.

## Cost

None.

## Attempts to break it

A tester who did not write the fix repeated a row in other spellings (`4.0`, `0.4e1` and an escaped letter), and computed the digest again. `verify` and `diff` exited with 5. Nine honest records still passed, among them three forms, projections, and rows with `1`, `1.0` and `"1"`.
