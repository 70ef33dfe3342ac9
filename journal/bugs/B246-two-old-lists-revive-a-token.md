# B246: two old lists at the replica revive a token that it holds revoked

- Status: open
- Promises: P81
- Tests: operator/two_old_lists_revive_a_token.py
- Kind: security
- Symptom: If the primary's machine is lost or turned back, and both of the replica's `.signed` lists of tokens go back while its other files do not, a revoked token works at the new primary.
- Workaround: After that, list the tokens and revoke again.

## How it showed

A tester of the fix for [B239](B239-old-second-list-revives-a-token.md) found it twice on real nodes. The primary was lost and signed off. Both of the replica's `.signed` lists were put back to before a revocation, and its other files had the revocation. The revoked token got 200 at the new primary. With a current list in the replica's own folder it got 401. In a third run the former primary's machine went back instead, and the token got 200 at the new primary and 401 at the replica. This breaks P81 of [the promises](../../docs/promise-list.md).

## Cause

A replica that has a sound list from a primary hands over only that list, and none of the revocations that it holds beside it. The fix of B239 compares the two only where a list is damaged.

## Fix

None was tried, since it was found after the code was frozen.

## Test

`operator/two_old_lists_revive_a_token.py` is expected to fail.

## Cost

None.
