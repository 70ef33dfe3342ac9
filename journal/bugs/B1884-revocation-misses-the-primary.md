# B1884: a token that is revoked while the primary is down can still write

- Status: open
- Promises: P81
- Tests: access/revocation_misses_the_primary.py
- Kind: security
- Symptom: A token that is revoked while the primary is down or hangs works there again when it is back, also for writes. `token revoke` fails, but `token list` may then show the replica's "revoked".
- Workaround: Repeat `peerlog token revoke` until it exits with 0. `peerlog status` names a token that only a replica refuses.

## How it showed

It was suspected from the manual, and reproduced on real nodes at fae2f5a7. The primary is paused, and `token revoke` exits with 1, having told the replica. The primary is resumed, and that loader's token writes a version.

A primary that has restarted without its replica, or whose disk hangs, answers 503 and revokes nothing. The manual said that it refuses the token after any 503, and now says to repeat the command.

## Cause

The primary does not take a replica's word, since that host must not be able to revoke (P89). And a primary that may lack a revocation can't tell that the caller is still an owner.

## Fix

Only [the silence of `status`](B1885-status-misses-an-unfinished-revocation.md) was mended. The replica would have to carry a proof that the owner revoked this one token, which its host could not make for another.
The primary keeps only a hash of each token, which the replica has too, so it has nothing to check such a proof with. [A public key in each token's record](../ending-rights.md) would do, but changes the signed list on disk and on the wire, and no existing token has one.
Refusing writes on the replica's bare word would let its host end any loader's or owner's right to write.
