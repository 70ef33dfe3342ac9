# B609: an unrecognised column of status is ignored, so withdrawn certificates count

- Status: mended
- Promises: P155, P157
- Tests: caveats/ignored_column_of_status.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

`certificate.csv` has a column `Standing`, which says `withdrawn`. `sync` names the column and exits with 0. The audit passes. Shown in 3 of 3 runs; the control passes. Admitted: loading, journal/csv-loading.md.

## Cause

UnreadColumns.java:53 has a list of names. Fix: for `certificate`, `site_certificate`, `waiver` and `bom`, refuse every column that the mapping neither uses nor ignores; at least judge by values too.

## Fix

Every unread column of a table that can pass a part is judged by its values, whatever its name: a word that ends a row, or marks that only some rows have. Names are matched by their letters, and a column with none is known by its number. See [the decision](../accounting-for-lines.md).
