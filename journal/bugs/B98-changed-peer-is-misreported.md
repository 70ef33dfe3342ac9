# B98: a peer that is removed or restored in mid-query is misreported

- Status: mended
- Promises: P13, P33
- Tests: BlameTest, WriteTest

## How it showed

A removed peer was `"#4"` in a complete answer's `versions`. One that came back at a lower version was `unreachable` while it served. This breaks P13, P33 of [the promises](../../acceptance/promises.md).

## Cause

`Blame` took names from the current directory, and `Pins` did not say that a version is gone when a paired copy lacks it.

## Fix

A name that the directory has lost is taken from the directory of the query's start. A removed peer that still owes an answer is `unknown_peer`. A copy that is in step with its partner, and lacks a version that was served, says `version_gone`.

## Test

`BlameTest.aPeerThatIsRemovedAfterItHasAnsweredKeepsItsName` and `WriteTest.aServedVersionThatBothCopiesLackIsGone` fail without the fix.

The first half of the review's case passes. Its second half empties both disks, and such copies no longer serve, so `unreachable` is now true of them and the case still fails. With both folders put back to an older version instead, the verdict is `version_gone`.

## Cost

None.

## Attempts to break it

A tester who did not write the fix **broke it** on real nodes. While a query waited for a paused peer, a peer that had answered was removed, was admitted again on the same nodes, and replaced its one fact.
The answer was complete with both the old row and the new, and gave only the later version, 2 of 2 times. Without the removal, the same write left the answer with the old row and its version.
That is [B171](B171-returning-peer-is-read-twice.md).
