# B242: Non-members' bills that formed a loop stayed behind

- Status: mended
- Promises: P99
- Tests: ReimportTest

## How it showed

A tester who attacked the fix of B234 found it on real nodes. BILLET and SCRAP held each other. The product dropped them, and both bills stayed. No wrong audit was seen. This breaks P99 of [the promises](../../acceptance/promises.md).

## Cause

`SharedNumbers.leftBehind` looked for a buyer of each, and each was the other's.

## Fix

It collects all that lies below the removed lines, and keeps what a line that stays leads to.

## Test

The tester's case fails without the fix.

## Cost

None.

## Attempts to break it

A tester who did not write the fix imported a loop of two bills with a third below it twice, and let a second product buy the other part of the loop. All three bills stayed when the first product dropped them. When the second named only the third part, the loop went and that bill stayed, until its own last buyer went. Nothing broke.
