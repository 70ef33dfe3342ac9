# B230: The console's Compare did not show a record's parameters

- Status: mended
- Promises: P98, P102
- Tests: ConsoleValuesIT

## How it showed

A tester of the clients found it in a real browser. Records of one query for two parts were shown under the same question. A form's values had no names, so a record with part and maker swapped read as the right one. This breaks P98, P102 of [the promises](../../acceptance/promises.md).

## Cause

B187 was mended in `verify` only.

## Fix

Compare shows each parameter's name and value, for queries and forms. The console also spells out unusual spaces inside a text, as `verify` does.

## Test

`ConsoleValuesIT.aRecordIsShownWithItsParameters` and the tester's script fail without the fix.

## Cost

None.

## Attempts to break it

A tester who did not write the fix opened four records in a real browser. One had no parameters. The others had a 20-digit number, a date, a number as text, markup, line breaks in a name and in a value, a no-break space, a mark that reverses text, and an invisible character in a form's name. Every name and value was shown unambiguously, and nothing broke the fix.
