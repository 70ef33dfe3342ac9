# B2250: a later write covers a part whose revoked row was left out of the register

- Status: mended
- Promises: P157, P140
- Tests: LeftOutCertificatesTest

## How it showed

A register was synced with `only.Status = Valid`, and the part with a `Revoked` row failed its audit. A second command loaded a site certificate, and the part passed. So it did when the site came first, and the part was listed last.

## Cause

Only the write that left the row out knew of it.

## Fix

The node keeps such rows in `left_out_certificate` until the register is replaced, or that certificate is given. A write that would newly cover such a part is refused. Rules that lack the table keep nothing.

To refuse every left-out row that is not read as a revocation needs no table, but stops a member with no site certificate, whose audits are right. To end the site's cover in the rules would fail each part that has a draft.
