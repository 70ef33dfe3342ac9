# B187: `verify` did not show a query's parameters, and ignored text after a record

Status: mended

## How it showed

A tester of the clients saw it by reading. A record of `?- status($part, S).` was shown and verified without the value of `$part`, and whatever followed the record in its file was not read. This breaks P98 of [the promises](../../docs/promise-list.md).

## Cause

Only a form's question was shown with its values, and the JSON reader stopped at the end of the first object.

## Fix

The parameters are shown, and a file with more than one record's text is refused.

## Test

`AuditRecordTest.theQuestionIsShownWithItsParameters` and `nothingMayFollowARecordInItsFile` fail without the fix.

## Cost

None.
