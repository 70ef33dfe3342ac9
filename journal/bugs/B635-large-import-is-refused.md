# B635: an import of over 200,000 lines, or an upload of over 200 files, is refused

- Status: open
- Promises: P9, P99, P171
- Tests: caveats/large_import_is_refused.py
- Kind: operations
- Symptom: An import of over 200,000 lines, or an upload of over 200 files, is refused.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

`POST /files` with 201 files, and an import of 300,000 components, are refused. I6 allows any size and number. Shown in 3 of 3 runs; the control passes. Admitted: importing, http-api.

## Cause

UploadedFiles.java:32; ImportRoute.java takes one JSON body. Fix: spool both to disk, as `POST /load` does.
