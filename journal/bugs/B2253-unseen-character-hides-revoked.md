# B2253: a no-break space hides the word `revoked` in a describing column

- Status: mended
- Promises: P157, P140
- Tests: ColumnContractTest

## How it showed

`Remarks` was `suspended` and a no-break space, as when it is copied from a web page. The part passed.

## Cause

`strip` leaves such characters.

## Fix

What can't be seen at a value's ends is dropped before the comparison, by the rule that names have.
