# B742: `PUT /facts/{relation}` gets 200 and leaves rows that the file lacks

- Status: mended
- Promises: P115
- Tests: SourcesTest

## How it showed

An independent test of storage found it at a82eeb51. It needs plain use.

Import DOOR, then PUT a one-row file without it to `bom`, and one to `product`. Expected: each equals its file, or a refusal. Got: 200, `"removed": 0`, no warning, and DOOR's rows stay. http-api.md says "however much that removes"; importing.md excepts only `sync`. Shown in 3 of 3 runs; the control passes.

## Cause

`ImportedLinesCheck.rewrite` (ImportedLinesCheck.java:43) adds imported rows to every whole replacement of `bom`, `product` or `outside`, also from PUT and `POST /load`. There, remove them or refuse with `needs: force`.

## Fix

`PUT` keeps no row. It is refused with `needs: force` for each imported row that its file lacks, and with `force` the relation equals the file. `POST /load` is how `sync` arrives, so it keeps them, and a warning counts them.
