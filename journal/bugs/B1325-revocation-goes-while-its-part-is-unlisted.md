# B1325: a sync drops the revocation of a part that is still used, if part.csv lacks it that night

- Status: mended
- Promises: P158
- Tests: RevocationNightsTest

## How it showed

An independent test of the clients found it at cc548139. LEAF is revoked under a site certificate, and stays in DOOR's bill. One night, part.csv lacks it and revoked.csv is empty. The sync needs no flag. The next night LEAF is listed again, and DOOR passes.

## Cause

A site certificate covers only listed parts, so `LiftedRevocationCheck` takes the part for gone.

## Fix

While the part is in use, the check supposes that `part` and `outside` still list it and its suppliers. A gap in outside.csv lifted a revocation in the same way.
