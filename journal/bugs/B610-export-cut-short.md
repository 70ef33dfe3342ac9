# B610: an export that was cut short makes a failing product pass

- Status: mended
- Promises: P210, P158
- Tests: CutFilesTest, RowCountsTest, FileUploadTest, caveats/export_cut_short.py, files/file_loses_just_its_last_line.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

Tonight's `bom.csv` has only the first 5 of 90 lines. `sync` exits with 0, and the audit turns from failed to passed. `PUT` has no such guard at any size. Shown in 3 of 3 runs; the control passes. Admitted: loading, http-api.

## Cause

RemovalGuard.java:13 starts at 100 rows and a tenth. I6 allows that, so the fix is partial: let the mapping name a count or trailer line, and refuse a shorter file whose last line has no end.

## Guards that need no count

`ShortBillCheck` refuses a sync or `PUT` that takes ten lines or more, and over a tenth, out of bills that stay in use (`SlipGateTest`). It also refuses a file that ends with no line break inside a bill that would lose lines, however few (`SyncCommandTest`, `SourcesTest`).
In an indented bill, that is every assembly above the last line. The bills that a cut takes whole are findings anyway, but for [a bought assembly's](B1831-cut-takes-a-bought-assemblys-bill.md).

If what is left of a flat file is not grouped by assembly, any bill could have gone on, so none may lose a line.

Some programs never end their last line. Their grouped files are refused only on a night when that last bill loses a line, and a line break lets them pass. To refuse them for a loss in any bill would hit every deletion.

## Why the rest needs the exporter

A file that is cut at the end of a line has the same bytes as the whole export of a bill that has lost those lines. The case now cuts so.
Removing a failing part is the usual way to close a finding, and I6 and P153 have `sync` take that with no option. Only the exporter can tell the two apart.

## Fix

A mapping names a manifest or a closing line, and a file with another number of rows is refused: see [row counts](../row-counts.md). The case gained a manifest, and is otherwise as it was.
With neither, the cut still passes. No fix can exist for that, and docs/limits.md says so.

## Opened again

The manifest is optional, so the default feed was not mended: see B3206. `RowCountsTest`, `FileUploadTest` and `caveats/export_cut_short.py` hold the manifest.

## How it was mended

With no manifest, a cut is now known by the lost last line of the night before. See [the design](../lost-tails.md). A cut in a file that also has new lines still needs the exporter's count, since a revision has the same bytes.
