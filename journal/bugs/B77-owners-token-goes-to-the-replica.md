# B77: the command line gives the whole owner's token to a replica that is listed first

- Status: mended
- Promises: P89
- Tests: LoneAddressTest

## How it showed

With the replica first in `--url`, its host got the token, and replaced the rules with it. This breaks P89 of [the promises](../../acceptance/promises.md).

## Cause

The client's `Copies` sends a write to the first address without knowing its role.

## Fix

Before its first write, the client asks each address for its role, with the read-only form. A replica's host may lie, so a token now ends with a hash of the address of the primary that made it.
The whole token goes to a node that says that it is the primary only if that node made it, or if another address is given and says that it is the replica.

Otherwise the owner's signature decides. A token also holds a hash of the owner's key, and the time of the placement under which it was made. The client fetches the signed placement from `GET /placement`, checks it against those (`SignedPrimary`),
and sends the change to the primary that it names. So a token follows a move, and a liar can only point to a node that has been the primary during the token's life. With no such placement, nothing is sent.

What remains: a token from 534a749 is only a secret, and with it an address that is given alone is still believed. The replica's host knows all that the primary keeps of that token, so it can answer exactly as the primary would.
A client can only believe both or refuse both, and refusing would break every such owner who gives one address. A new token ends the risk.

A revocation that the primary has not confirmed now always fails. Before, a replica's 200 passed for success.

## Test

`PeerClientTest.theWholeTokenGoesOnlyToThePrimaryWhicheverIsListedFirst`, `aReplicaThatSaysThatItIsThePrimaryIsNotShownTheWholeToken` and `aReplicaThatIsGivenAloneIsAskedWhereThePrimaryIs` failed without the fix.
`LoneAddressTest` has a lone liar show no placement, an altered one, an older one, another owner's and another peer's. It failed without the check. Its test of a token from 534a749 is expected to fail.
The case `security/cli_gives_owner_token_to_replica` passes.

## Cost

A client makes one or two more requests before its first write, and again after one that failed. New tokens are 64 characters longer. With a token from an earlier release, or from before a new owner's key and a move, both addresses must answer.
So to revoke a token while the replica is down, the holder of an earlier release's token gives the primary's address alone, as the message says.
A change that is given a lone address other than the directory's, such as a tunnel's, goes to the directory's. **API:** `GET /placement`, which an auditor may read.

## Attempts to break it

A reviewer who did not write the fix reran the original case, which passed, and then ran the command line against two real nodes.

- `token create` worked with the replica first, with either address alone, and with `localhost` for `127.0.0.1`.
- `token revoke` reached the copy that was up, and exited with 1, when the primary was paused or dead, and when the replica was paused. With a paused node it took 31 to 38 s.
- With `localhost` in both addresses and the replica paused, it revoked nothing, and said so after 63 s. That is the cost above, and it falls on any address that differs from the directory's.
- A lone address that falsely said that it was the primary got the whole token. That reopened this bug, and led to the check of the placement.

A tester who did not write the second fix moved a peer on real nodes, so that its primary became the replica and the replica's host was left. That host then said that it was the primary. Given alone, it got no whole token, and the present replica's address alone led to the new primary.
But with both earlier addresses, `rules install` sent it the whole of a new token, in both of two runs, and that token then replaced the rules. The true replica's word was taken for agreement, so the placement was never checked.
That is mended: with a token that names its owner, only its maker or the signed placement decides. `LoneAddressTest.aTrueReplicasWordDoesNotMakeTheOtherAddressThePrimary` failed first.
So a change to a node that did not make the token goes to the placement's address, whatever addresses were given.

A tester who did not write that repair reran the case, which passed. The lying host then showed an earlier placement, an altered one, one with a line added, and another peer's. Each was tried with its address alone, beside the replica's, and beside another name for the primary. It never got the whole token.

## Closed

The client now has one rule for every token: the whole token goes to its maker, or to the primary of its owner's signed placement. A token that names no owner, as those of 534a749 did, can still read, but changes nothing through our clients. `peerlog owner token` makes a new one. `LoneAddressTest.aLoneAddressIsNotShownATokenThatNamesNoOwner`, which was expected to fail, passes.
