# B201: a restored authority did not revoke a certificate that it issued after its backup

- Status: mended
- Promises: P84
- Tests: HttpsTest, JoiningTest

## How it showed

A tester found it on real nodes. A node renewed its certificate after the authority's backup. The folder was restored as the documents say, and the peer removed. A client with the latest `ca.pem` still brought the owner's token to that node. This breaks a claim of SECURITY.md, which is the clients' side of P84.

## Cause

A revocation list goes by serial numbers, and only the authority's folder had them. Besides, `ca.pem` was written only when the directory changed, so a restored folder went on with the backup's.

## Fix

`ca.pem` also lists each key that is out, from the directory's dismissals and from the known certificates, and each host that a listed key has left. Clients refuse every certificate for it that was issued before the file was written, so a node that is admitted again is still believed. A step that leaves the directory as it is writes the file too.

## Test

`HttpsTest.itAlsoRefusesACertificateThatARestoredAuthorityHasForgotten` and `JoiningTest.aRestoredAuthorityListsTheKeysThatWereRevokedSinceItsBackup` fail without the fix. The tester's case passes. It is not kept, since it needs addresses that are not loopback.

## Cost

**Disk:** `ca.pem` grows by a line for each such key. `curl` and earlier clients read only serial numbers, so for them the administrator must copy the nodes' certificates in. A host that a node both came to and left after the backup is not listed while its key stays in the directory, unless that request is admitted again.

## Attempts to break it

A tester gave a node an address that is not loopback, changed it, and changed it back. The command line trusted the node each time with the latest `ca.pem`. After a renewal, a restore of the authority's folder and the peer's removal, it refused the node.
