# B659: an imported part escapes its revocation by its spelling

- Status: open
- Promises: P163, P178
- Tests: files/import_escapes_a_revocation.py
- Kind: false-pass
- Symptom: An imported part escapes its revocation by its spelling.

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

BÜGEL is revoked, under a site certificate. A document writes its accent as a separate mark. A second part that looks the same is listed, and passes. Shown in 3 of 3 runs; the control passes.

## Cause

Document.java:64 does not put names in NFC, as the CSV reader does. And an import never looks at `revoked`. Normalise, and compare new parts with revoked ones by skeleton.
