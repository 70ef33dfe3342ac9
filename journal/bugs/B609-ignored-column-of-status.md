# B609: an unrecognised column of status is ignored, so withdrawn certificates count

- Status: open
- Promises: P155, P157
- Tests: caveats/ignored_column_of_status.py
- Kind: false-pass
- Symptom: An unrecognised column of status is ignored, so withdrawn certificates count.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

`certificate.csv` has a column `Standing`, which says `withdrawn`. `sync` names the column and exits with 0. The audit passes. Shown in 3 of 3 runs; the control passes. Admitted: loading, journal/csv-loading.md.

## Cause

UnreadColumns.java:53 has a list of names. Fix: for `certificate`, `site_certificate`, `waiver` and `bom`, refuse every column that the mapping neither uses nor ignores; at least judge by values too.
