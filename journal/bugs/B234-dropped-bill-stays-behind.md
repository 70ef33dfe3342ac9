# B234: A non-member's bill stayed behind if a member had a part of that number

Status: mended

## How it showed

A tester who attacked the fix of B229 found it on real nodes. A product dropped a non-member's VALVE while another bought a member's VALVE, and the bill stayed. The peer's own VALVE then took it over, and passed its audit. Since B229's fix, buying it again with other contents was also refused. This breaks P72, P99 of [the promises](../../docs/promise-list.md).

## Cause

`SharedNumbers.leftBehind` kept a bill while any line had its number, even one that buys another member's part.

## Fix

Such lines do not count, since they lead to no bill at this peer.

## Test

The tester's case fails without the fix.

## Cost

None. A bill that an earlier import left behind stays until its owner removes it.
