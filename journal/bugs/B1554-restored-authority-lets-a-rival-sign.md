# B1554: a restored authority's folder lets a rival sign records as another member

- Status: mended
- Promises: P111, P85
- Tests: access/restored_authority_lets_a_rival_sign.py

## How it showed

An independent test of the fix of [B1356](B1356-interrupted-admission-lets-a-rival-sign.md) found it at 8402eae0. It needs a hostile member.

A rival's certificate names acme before acme joins, and its invented record rightly gets exit code 5. The folder is restored from an earlier backup, `directory.txt` is copied in, and all requests are admitted again, as membership.md says. The same record then gets 0.
With `--moved`, the backup has the rival's certificate, and acme has moved a copy since. The result is the same. Both controls pass. The workaround is from the code, and was not tried.

## Cause

The lines are kept only in `ca.pem`. `AuthorityFolder.standbyKeys` makes them again only for a certificate that the folder has, with no standby's mark, and only if the peer has never moved. The certificate that is issued again has the mark, so its key gets no line, while the unmarked one stays valid.

## Fix

A certificate now carries the standby's mark for a peer that has yet to join, too. Its key then signs for that peer only if `ca.pem` says that it was placed, so a lost line refuses a record and passes none.
An unmarked certificate of an earlier release is judged by the peer's whole history, and not only if the peer has never moved. A restored folder must have that certificate to judge it.
