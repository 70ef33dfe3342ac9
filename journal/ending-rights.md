# Ending a token's rights

A revoked token went on working in four ways (B627, B847, B871, B897), and its read-only form could revoke (B892).

## Writes

Checking the token when a write is saved is not enough, since a large write takes seconds after that. Waiting for all of a token's writes is not either: a queued one would hold the revocation up behind somebody else's upload.
So a revocation does both. It withdraws what is queued, and waits up to 45 s for what has begun or is held by a load. After that it gives 503, and can be repeated.
Aborting a large write was rejected, because that ends the copies' epoch and fails everybody's writes. Each write, and each part of an answer, costs one more check of the token.

## Three copies

We first meant to put the list's serial into the read index. But lists have no serial, the frame would be new, and the replica would only stop answering.
Instead the primary's signed revocations travel in the frame that former copies already use, which 0.2.0 ignores. A replica can't forge them, and a replay does no harm.

## Revoking at a replica

The replica's host has seen the read-only form, and must not see the whole token. So the proof has to lie between the two.

| option | why not |
|---|---|
| Send the whole token | The host becomes the owner |
| A public key in each token's record, and a signature for the one id | The best, but it changes the signed list on disk and on the wire, and no existing token has such a key |
| Only the owner's key may do it | That key is kept offline, and this is for an emergency |

The choice is SHA-256's state after the token's first block. It works for every token that 0.2.0 made, with no change of format.
It is not bound to one id: a host that has been sent it could revoke other tokens at a second replica. It is sent only when the primary has not confirmed a revocation.
A replica that still runs 0.2.0 does not know this form, and the command says that it could not be told.
