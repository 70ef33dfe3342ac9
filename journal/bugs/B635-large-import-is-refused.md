# B635: an import must fit in memory

- Status: open
- Promises: P9, P99, P171
- Tests: caveats/large_import_is_refused.py
- Kind: operations
- Symptom: An import that does not fit in the primary's memory is refused: about 200,000 components for each 512 MiB of heap.
- Workaround: Import sub-assemblies as documents of their own, or give the node more heap.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

`POST /files` with 201 files, and an import of 300,000 components, are refused. I6 allows any size and number. Shown in 3 of 3 runs; the control passes. Admitted: importing, http-api.

## Cause

UploadedFiles.java:32; ImportRoute.java takes one JSON body. Fix: spool both to disk, as `POST /load` does.

## What is mended

An upload's files are charged, and not counted. An import's body is streamed, with no limit of its own, and stored rows and edits are not held. `LargeImportTest` shows both.

## What is left

The documents' parts and lines are still held, and charged, since the plan walks them as a graph. Doing that in a file was not tried. The case now sends more lines than a heap of 512 MiB holds.
