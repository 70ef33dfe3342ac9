# B617: the nightly `sync` undoes half of an import

- Status: mended
- Promises: P153, P177
- Tests: SourcesTest, RandomSourcesTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A board is imported, and passes. The ERP's unchanged files are synced again. The board's bill stays, but its rows in `part` and `raw` go, so the audit says `not listed by its maker`. Shown in 3 of 3 runs; the control passes. Admitted: importing, journal/member-trial.md.

## Cause

Only lines of `bom` have a provenance, in `imported`. It errs towards a finding, on purpose. Fix: record which listings only an import gave, and keep those with their bill.

## Fix

A sync keeps the rows of `part` that documents' lines name, and those of `raw` that a document states. a82eeb51 recorded no such statements, so its documents' raw parts are kept only once they have been imported again. See [the decision](../sources-of-rows.md).
