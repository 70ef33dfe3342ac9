# B77: the command line gives the whole owner's token to a replica that is listed first

Status: mended

## How it showed

With the replica first in `--url`, its host got the token, and replaced the rules with it. This breaks P89 of [the promises](../../docs/promise-list.md).

## Cause

The client's `Copies` sends a write to the first address without knowing its role.

## Fix

Before its first write, the client asks each address for its role, with the read-only form. A replica's host may lie, so a token now ends with a hash of the address of the primary that made it.
The whole token goes to a node that says that it is the primary only if that node made it, or if every other address says that it is the replica. Otherwise nothing is sent, and the command fails.

An address that is given alone is believed when it says that it is the primary, or where that is. Nothing else could be asked, and the address may be another name for the node.

A revocation that the primary has not confirmed now always fails. Before, a replica's 200 passed for success.

## Test

`PeerClientTest.theWholeTokenGoesOnlyToThePrimaryWhicheverIsListedFirst`, `aReplicaThatSaysThatItIsThePrimaryIsNotShownTheWholeToken` and `aReplicaThatIsGivenAloneIsAskedWhereThePrimaryIs` failed without the fix.
The case `security/cli_gives_owner_token_to_replica` passes.

## Cost

A client makes one or two more requests before its first write, and again after one that failed. New tokens are 17 characters longer. With a token from an earlier release or an earlier primary, both addresses must answer.
So to revoke a token while the replica is down, such an owner gives the primary's address alone, as the message says.
