# B1325: a sync drops the revocation of a part that is still used, if part.csv lacks it that night

- Status: open
- Promises: P158
- Tests: writes/revocation_goes_while_its_part_is_unlisted.py
- Kind: false-pass
- Symptom: If one night's files lack both a revocation and its row in `part`, the part passes once that row is back.

## How it showed

An independent test of the clients found it at cc548139. LEAF is revoked under a site certificate, and stays in DOOR's bill. One night, part.csv lacks it and revoked.csv is empty. The sync needs no flag. The next night LEAF is listed again, and DOOR passes.

## Cause

A site certificate covers only listed parts, so `LiftedRevocationCheck` takes the part for gone.
