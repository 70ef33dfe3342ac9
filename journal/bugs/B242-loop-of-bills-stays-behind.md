# B242: Non-members' bills that formed a loop stayed behind

Status: mended

## How it showed

A tester who attacked the fix of B234 found it on real nodes. BILLET and SCRAP held each other. The product dropped them, and both bills stayed. No wrong audit was seen. This breaks P99 of [the promises](../../docs/promise-list.md).

## Cause

`SharedNumbers.leftBehind` looked for a buyer of each, and each was the other's.

## Fix

It collects all that lies below the removed lines, and keeps what a line that stays leads to.

## Test

The tester's case fails without the fix.

## Cost

None.
