# B157: two revocations at once revoked the last owner's token

- Status: mended
- Promises: P81
- Tests: KeyringsTest, RoutesTest

## How it showed
A tester of the operator's tools found it. Two owners revoked each other's tokens at the same moment, and both got 200.

## Cause
The owners were counted on the HTTP thread, and the token was revoked later on another.

## Fix
Both happen in one step on the tokens' thread. A new token does not count while its secret may yet be thrown away.

## Test
`KeyringsTest.twoOwnersWhoRevokeEachOtherAtOnceLeaveOne` and `RoutesTest.norDoesOneThatIsStillOnItsWayToTheReplica` fail with the fix taken out.

## Cost
None.

## Attempts to break it
A tester who did not write the fix reran the first case, and had three owners revoke their own tokens at once, 40 times. Exactly one was left each time.
