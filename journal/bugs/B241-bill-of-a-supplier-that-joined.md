# B241: `import` misjudged the stored lines of a supplier that had joined since

Status: mended

## How it showed

A tester who attacked the fix of B234 found it on real nodes. A supplier was both a member and listed in `outside`. Its part's bill stayed when the last line that bought it went, and an own part passed on it. Since B234's fix, that bill could also be removed while such a line remained. This breaks P72, P99 of [the promises](../../docs/promise-list.md).

## Cause

The standard rules go by `outside`, and `import` went by membership.

## Fix

For stored lines, a member that is listed in `outside` counts as a non-member.

## Test

The tester's case fails in both ways without the fix.

## Cost

One more query for each 100 members.
