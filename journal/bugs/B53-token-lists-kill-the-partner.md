# B53: seven lists of tokens kill the partner's node

- Status: mended
- Promises: P90
- Tests: TokenLimitTest, security/token_lists_kill_replicas_host.py

## How it showed

A primary sent seven lists of tokens, and its replica's node ended with OutOfMemoryError. This broke P90 of [the promises](../../acceptance/promises.md).

## Cause

`Keyring` kept revoked tokens for ever, and the limit of 20,000 was checked only over HTTP.

## Fix

A list may have 40,000 tokens, and a copy keeps no more. That is twice what an owner may make, since requests that come together, or a merge, can take an honest primary a little past its limit, and its revocations must still arrive.
A full replica forgets only revoked tokens that the primary's list does not have, which let nobody in. A full primary takes no new tokens from its replica, and still takes revocations.

## Test

The three tests of `TokenLimitTest` failed without the fix. The project's copy of `security/token_lists_kill_replicas_host.py` exits with 0, since its lists of 100,000 are now malformed. The fuzzer's `member-revoked` sends lists that are just within the limit.
The case signs its lists, since a replica has refused unsigned ones since B15 was mended. A reviewer who did not change the case read it: the heap, the number and size of the lists, the pauses and the verdict are the same.

## Cost

None for an honest member.

## Attempts to break it

A reviewer who did not write the fix sent twelve lists of 39,999 revoked tokens with long names, which is just within the new limit. The node kept a file of about 40,000, and went on answering.
