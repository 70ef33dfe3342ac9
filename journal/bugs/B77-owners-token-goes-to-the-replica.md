# B77: the command line gives the whole owner's token to a replica that is listed first

Status: open

## How it showed

With the replica first in `--url`, its host got the token, and replaced the rules with it. This breaks P89 of [the promises](../../docs/promise-list.md).

## Cause

The client's `Copies` sends a write to the first address without knowing its role.

## Fix

Before its first write, the client asks each address for its role, with the read-only form. A replica's host may lie, so a token now ends with a hash of the address of the primary that made it.
The whole token goes to a node that says that it is the primary only if that node made it, or if every other address says that it is the replica. Otherwise nothing is sent, and the command fails.

What remains: an address that is given alone is believed when it says that it is the primary, or where that is. So a replica's host that lies gets the whole token from an owner who gives only its address.
Refusing a lone address that did not make the token would also refuse every proxy, every token from 534a749, and every token after a move. A sound fix needs the client to check the owner's signed placement, and so needs the owner's key in the token. That was not built.

A revocation that the primary has not confirmed now always fails. Before, a replica's 200 passed for success.

## Test

`PeerClientTest.theWholeTokenGoesOnlyToThePrimaryWhicheverIsListedFirst`, `aReplicaThatSaysThatItIsThePrimaryIsNotShownTheWholeToken` and `aReplicaThatIsGivenAloneIsAskedWhereThePrimaryIs` failed without the fix.
The case `security/cli_gives_owner_token_to_replica` passes.

## Cost

A client makes one or two more requests before its first write, and again after one that failed. New tokens are 17 characters longer. With a token from an earlier release or an earlier primary, both addresses must answer.
So to revoke a token while the replica is down, such an owner gives the primary's address alone, as the message says.

## Attempts to break it

A reviewer who did not write the fix reran the original case, which passed, and then ran the command line against two real nodes.

- `token create` worked with the replica first, with either address alone, and with `localhost` for `127.0.0.1`.
- `token revoke` reached the copy that was up, and exited with 1, when the primary was paused or dead, and when the replica was paused. With a paused node it took 31 to 38 s.
- With `localhost` in both addresses and the replica paused, it revoked nothing, and said so after 63 s. That is the cost above, and it falls on any address that differs from the directory's.
- A lone address that falsely said that it was the primary got the whole token. That reopens this bug, and `LoneAddressTest` is expected to fail.
