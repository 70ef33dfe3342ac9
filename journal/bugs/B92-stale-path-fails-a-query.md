# B92: a peer on a stale path fails queries that never reach it

- Status: mended
- Promises: P22
- Tests: PathPrivacyTest

## How it showed

A peer that was no longer reached installed 15 long rules. Then 5 of 5 queries ended with `limit` for its neighbour. This breaks P22 of [the promises](../../acceptance/promises.md).

## Cause

A check planned the peer's rules at the expense of the whole site, and the limit that this passed ended the site.

## Fix

A check has a small allowance of its own (`CheckFuel`). If it passes that, it gets no reply, and that peer is not checked again in the attempt. A call to the peer is not affected.

## Test

`PathPrivacyTest.aPeerWhoseRulesAreCostlyToCheckDoesNotEndItsNodesSite` fails without the fix. The review's case passes.

## Cost

A peer with very large rules is not checked until a call has had them planned. Each check may still take 1 MiB of the site's memory.

## Attempts to break it

A tester who did not write the fix had a loop learnt on real nodes, cut it, and gave a peer that was no longer reached ten kinds of costly rule in turn. They included cross products, large counts, wide rows, a division by zero and a hub.
Its node was still checked, and all 20 queries were complete within 0.2 s, with the right number of rows.
