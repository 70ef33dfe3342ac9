# B461: a returning node's left-over list revives a token after two quick moves

- Status: mended
- Promises: P81
- Tests: HastyMovesTest

## How it showed

`TokenSimulation`, with no fault at all. The replica is made the primary, and before it has met its new partner, a node that once held the peer is made the primary. That node took revoked tokens, and lost newer ones.

## Cause

The replica still had an earlier primary's list, which should wait for the owner. But the returning node held a list that the last primary had signed in an earlier term, and took that for proof of a takeover. It ignored the replica's list, with its revocations.

## Fix

A newcomer's list proves nothing. And during a takeover the replica's revocations count whoever signed them, as those beside its list already did.
