# B234: A non-member's bill stayed behind if a member had a part of that number

- Status: mended
- Promises: P72, P99
- Tests: ReimportTest

## How it showed

A tester who attacked the fix of B229 found it on real nodes. A product dropped a non-member's VALVE while another bought a member's VALVE, and the bill stayed. The peer's own VALVE then took it over, and passed its audit. Since B229's fix, buying it again with other contents was also refused. This breaks P72, P99 of [the promises](../../acceptance/promises.md).

## Cause

`SharedNumbers.leftBehind` kept a bill while any line had its number, even one that buys another member's part.

## Fix

Such lines do not count, since they lead to no bill at this peer.

## Test

The tester's case fails without the fix.

## Cost

None. A bill that an earlier import left behind stays until its owner removes it.

## Attempts to break it

A tester who did not write the fix dropped nested non-members' parts whose numbers other lines buy from a member. Their bills went, and they could be bought again.
**The fix removed a bill that was in use**, in both runs, when the remaining line's supplier was a member and also in `outside`, as after it has joined. The other product's audit lost what is inside that part.
**A bill still stayed behind** in three ways, each in two runs: when its last buyer named such a supplier, when it lay below a non-member's part whose number the peer makes, and when non-members' bills formed a loop. In the first two, an own part with that number then passed its audit on it.
