# B229: What is in a non-member's part replaced the bill of the peer's own product

- Status: mended
- Promises: P72, P99
- Tests: ReimportTest

## How it showed

A tester of the clients suspected it from reading, and it then showed on real nodes. A bought PUMP took the place of the peer's own PUMP's bill, with exit code 0, if `--parts` named another relation or if the peer's PUMP was not in `part`. This breaks P72, P99 of [the promises](../../acceptance/promises.md).

## Cause

`import` knew the peer's own numbers only from the relation that it writes parts to.

## Fix

When it writes `bom`, it also looks in `part`. A stored bill that no line buys from a non-member is the peer's own, and a non-member's is refused in its place.

## Test

The case fails in both ways without the fix.

## Cost

A non-member's part with contents is refused, even with `--force`, while its number has a stored bill that no line buys from a non-member.

## Attempts to break it

A tester who did not write the fix imported a non-member's part again, with other contents, from another non-member, and from a member. Each was accepted, with the right bill.
**The fix refused an honest document**, even with `--force`, in each of three runs. An import does leave a non-member's bill behind, if some line buys that number from a member. The part could then not be bought again with other contents. As before the fix, an own part with that number took over the bill, and passed its audit on it.
**An own bill that is not in `part` was still lost** in each of three runs, if the bought part had the very same contents and was later dropped. It was also replaced, in one run, once a line already bought that number from a non-member.

## After those attempts

An equal bill is now refused too, so `equal_bill_is_adopted.py`, which failed, passes. The bill that stayed behind is B234.
If a number is not in `part`, and a line buys it from a non-member, the stored facts say that its bill is that non-member's, and `import` takes it so. List your own products in `part`, as their audits require anyway.

A second tester who did not write the fix imported documents with nested non-members' parts again, also with `--links` and `--parts`, and they were accepted.
**The repair refused the very same document the second time**, even with `--force`, in both runs, where the code before it did not. The document bought a number that the peer makes, with another non-member's assembly inside. That assembly's bill is saved with no line that buys it, and so is taken for the peer's own.
