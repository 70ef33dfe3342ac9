# B220: a replica's host can hide a revocation when it is the only source

- Status: open
- Promises: P81, P89
- Tests: KeyringsTest
- Kind: security
- Symptom: A replica's host can hide a revocation from a primary whose whole machine is lost, replaced or turned back, since it is then the only source. We know no fix.
- Workaround: After that, list the tokens and revoke again, or sign `owner place --drop-tokens`.

## How it showed

It is what the fix of [B146](B146-replica-hides-a-revocation-from-a-new-primary.md) leaves. A token is revoked at both copies, and the primary is then lost and signed off, or its key leaves the directory. The replica's host gives the new primary an earlier list, and the token is live there. This breaks P81, P89 of [the promises](../../acceptance/promises.md).

## Cause

Nothing in a signed list shows that it is the latest. A dismissed primary's farewell has its revocations, but may reach only the replica. That host can withhold it, or pass on one that the same key signed at an earlier dismissal ([B216](B216-earlier-farewell-undoes-a-revocation.md)).

## Fix

None. If the primary is lost, none is possible with two copies. The new primary is sent exactly the bytes that an honest replica would send if the token had never been revoked, and must then accept the token. Only a third party that hears of every revocation could tell the two apart, and a revocation must work with the primary alone.

If the dismissed primary runs, a term in its signature would stop the replay, but not the lie. The host can send no farewell, and say that its copy is serving, which ends the wait. A successor that insisted on the farewell would wait for its owner after every replacement of a dead machine, against P47, and the owner's signature leads back to the first case. So the wire was left as it is.

The [witnesses](../witnesses.md) of writes are no such third party. They hear only of versions that others have read, and a revocation is no version. The one safe default is to end every token whenever a primary is lost. That would stop every auditor and nightly job at each replacement of a machine, where the interface needs an operator only for two histories or two lost disks.

## Test

`KeyringsTest.norOnceTheFormerOneIsLost` and `norByAnEarlierFarewellOfADismissedOne` are expected to fail.

## Cost

None.
