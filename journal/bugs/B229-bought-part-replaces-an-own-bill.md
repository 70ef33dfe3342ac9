# B229: What is in a non-member's part replaced the bill of the peer's own product

Status: mended

## How it showed

A tester of the clients suspected it from reading, and it then showed on real nodes. A bought PUMP took the place of the peer's own PUMP's bill, with exit code 0, if `--parts` named another relation or if the peer's PUMP was not in `part`. This breaks P72, P99 of [the promises](../../docs/promise-list.md).

## Cause

`import` knew the peer's own numbers only from the relation that it writes parts to.

## Fix

When it writes `bom`, it also looks in `part`. A stored bill that no line buys from a non-member is the peer's own, and a non-member's is refused in its place.

## Test

The case fails in both ways without the fix.

## Cost

None.
