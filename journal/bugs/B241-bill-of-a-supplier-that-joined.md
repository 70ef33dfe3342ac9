# B241: `import` misjudged the stored lines of a supplier that had joined since

- Status: mended
- Promises: P72, P99
- Tests: ReimportTest

## How it showed

A tester who attacked the fix of B234 found it on real nodes. A supplier was both a member and listed in `outside`. Its part's bill stayed when the last line that bought it went, and an own part passed on it. Since B234's fix, that bill could also be removed while such a line remained. This breaks P72, P99 of [the promises](../../acceptance/promises.md).

## Cause

The standard rules go by `outside`, and `import` went by membership.

## Fix

For stored lines, a member that is listed in `outside` counts as a non-member.

## Test

The tester's case fails in both ways without the fix.

## Cost

One more query for each 100 members.

## Attempts to break it

A tester who did not write the fix imported a product again with its valve from a supplier that had joined, and then moved the valve into a sub-assembly. Both were accepted, and the valve's bill stayed. It went with the last line that bought it, and the bill of a seat that was still in use stayed.
**A new line is still misjudged.** A document that bought a valve from such a supplier was accepted, and its product then seemed to hold what is in another company's valve of that number. The valve was still a finding. This showed in one run with the fix and in one without it.

Since then `import` takes the makers of numbers from the lines that it saves, and goes by `outside` for those too. `joined_supplier_borrows_a_bill.py` failed before that, and passes. Nobody has attacked that change.
