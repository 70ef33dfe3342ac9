# B162: the console audited another part than its link named

- Status: mended
- Promises: P71, P102
- Tests: ConsoleValuesIT

## How it showed

A tester of the clients found it on real nodes. A link to the uncertified part `W `, with a space, showed the green audit of `W`. This breaks P71, P102 of [the promises](../../acceptance/promises.md).

## Cause

The console trimmed each value. A field also drops the line breaks in its value.

## Fix

Values are asked as they are. A link with a line break in a value is not asked, like one that is not UTF-8.

## Test

`ConsoleValuesIT.aLinkAsksAboutExactlyThePartThatItNames`.

## Cost

A number that is pasted with a space after it is now reported as a part that is not listed.

## Attempts to break it

A tester who did not write the fix opened 16 links in Chromium against real nodes. Their parts differed from the certified `W` by spaces, a tab, a no-break space, NUL, a byte order mark, `+`, `#`, `&`, line breaks or a byte that is not UTF-8, or were missing. Only the link to `W` itself was green.
