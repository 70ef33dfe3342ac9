# B97: `missing` is cut short, and does not say so

- Status: mended
- Promises: P31
- Tests: BlameTest, LargeValuesTest

## How it showed

Of 1,501 peers that could not answer, 501 were not named. None of those was a member. This breaks P31 of [the promises](../../acceptance/promises.md).

## Cause

`MissingPeers` and `Outbox` each kept about 1,000 entries.

## Fix

Every name is kept once for each of its reasons, and is charged to the query's memory. Only further details of the same name and reason stop at 1,000. A site sends 500 failures in a report, and the rest in later ones.

## Test

`BlameTest.aDeadMemberIsNamedAndAwaitedAfterAnyNumberOfOtherFailures` has 3,001 names, and fails without the fix. The review's case passes. `LargeValuesTest` had a test that required the list to be cut short. It now requires the exact number of names.

## Cost

A verdict can be long. A query that calls more unknown names than its memory can list, at about 400 bytes each, ends with `limit`.

## Attempts to break it

A tester who did not write the fix had a peer call 60,000 unknown names on real nodes. The verdict had 60,000 entries, and one more, as `unreachable`, when a member's two nodes were paused or killed.
