# B1035: `token revoke` sends the replica a whole token, if it is given one for the id

- Status: mended
- Promises: P189, P89
- Tests: clients/revoke_shows_a_token_to_the_replica.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault, and a slip.

The primary is down. An owner gives `token revoke` another owner's token, and not its id. That token reaches the replica in the request's address. It is not revoked, so the replica's host now has a live owner's token. Shown in 3 of 3 runs; the control passes.

## Cause

`PeerClient.revokeToken` put any text into the path.

## Fix

What is not an id is taken for the token itself, and only its id is sent.
