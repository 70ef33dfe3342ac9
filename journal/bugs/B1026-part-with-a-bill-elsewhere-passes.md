# B1026: a component whose bill is in another document passes on one dependency

- Status: mended
- Promises: P178
- Tests: ImportedAuditTest

## How it showed

An independent test of the imports found it at a82eeb51. It needs plain use.

GEARBOX links to a `bom` of its own, which was never imported, and depends on BOLT. That one line becomes its whole bill, and DOOR passes. With an empty entry, it is a finding. Shown in 3 of 3 runs; the control passes.

## Cause

`CycloneDxDocument.read` uses `describedElsewhere` only to keep a part out of `raw`. Treat the link as a doubt about a component's contents, unless a composition calls them complete.

## Fix

Such a component needs `--skip-check incomplete`, unless a composition calls it complete, or its bill has come from its own document or another source.
