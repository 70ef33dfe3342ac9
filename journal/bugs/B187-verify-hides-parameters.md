# B187: `verify` did not show a query's parameters, and ignored text after a record

- Status: mended
- Promises: P98
- Tests: AuditRecordTest

## How it showed

A tester of the clients saw it by reading. A record of `?- status($part, S).` was shown and verified without the value of `$part`, and whatever followed the record in its file was not read. This breaks P98 of [the promises](../../acceptance/promises.md).

## Cause

Only a form's question was shown with its values, and the JSON reader stopped at the end of the first object.

## Fix

The parameters are shown, and a file with more than one record's text is refused.

## Test

`AuditRecordTest.theQuestionIsShownWithItsParameters` and `nothingMayFollowARecordInItsFile` fail without the fix.

## Cost

None.

## Attempts to break it

A tester who did not write the fix found that text after a record is refused, that blank lines after it are not, and that a line break or an escape in a parameter is shown harmlessly.
**The number 7731 and the text "7731" are both shown as `{part=7731}`.** So a record with no findings, made with the number, verified under the same printed question as the true record with one finding. A zero-width space in a parameter is printed as it is.

## A second way

A tester who did not write the fix saw that the number 7731 was shown just as the text "7731", and that a zero-width space was hidden. Texts are now quoted, with such characters escaped. `aTextIsNotShownAsANumberOrAsAnotherText` failed first, and the tester's script passes.

Another tester then hid characters in the query's own text, and used others that look like none. A question with any character outside ASCII is now shown a second time, with each of them spelt out. The same test, made stricter, failed first.
## Attempts to break the second repair

Another tester found the number, the text and a zero-width space in a parameter now shown apart. **The bug still showed**, in both of two runs, with a zero-width space in a text of the query itself, and with U+FE0F or a no-break space in a parameter.
Each is printed as it is, so a record with no rows verified under a question that looks like that of the true record, which has one.
