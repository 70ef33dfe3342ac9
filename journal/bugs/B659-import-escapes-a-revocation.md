# B659: an imported part escapes its revocation by its spelling

- Status: mended
- Promises: P163, P178
- Tests: files/import_escapes_a_revocation.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

BÜGEL is revoked, under a site certificate. A document writes its accent as a separate mark. A second part that looks the same is listed, and passes. Shown in 3 of 3 runs; the control passes.

## Cause

Document.java:64 does not put names in NFC, as the CSV reader does. And an import never looks at `revoked`. Normalise, and compare new parts with revoked ones by skeleton.

## Fix

Names are put in NFC by the readers and by `POST /import`, and the gate judges an import's new parts as it does a load's.
