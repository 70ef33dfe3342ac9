# B156: a revocation got 200 while a former copy still served the token

- Status: mended
- Promises: P81
- Tests: RoutesTest, CopiesTest

## How it showed
A tester of the operator's tools found it. The replica was cut off from the other nodes, and moved. A revocation got 200, and ten seconds later the former replica gave that token a private relation.

## Cause
Writes waited for former copies, but a revocation counted only the present partner.

## Fix
The revocation is still made at both copies at once. The reply is 200 only once the copy's record shows that no former copy can be serving. After three seconds it is 503, and says to revoke the token there too.

## Test
`RoutesTest.aRevocationIsNotConfirmedWhileAFormerCopyMayBeServing` and `CopiesTest.noWriteIsTakenWhileAMovedCopyMayStillServeEvenAfterRestarts` fail with the fix taken out.

## Cost
From a move until the new copy is filled and the former one has answered, revocations take effect but get 503, unless the former copy is signed off.

## Attempts to break it
A tester who did not write the fix reran the first case, and the revocation got 503. After a new key, a new address, a finished move and a replaced machine, each under load, a revocation got 200, and no node answered that token afterwards.
