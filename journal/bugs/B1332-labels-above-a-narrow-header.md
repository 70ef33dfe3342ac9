# B1332: a title of labels above two columns is refused

- Status: open
- Promises: P154
- Tests: writes/labels_above_a_narrow_header.py
- Kind: operations
- Symptom: A title such as `Report:,Item master` is refused above a header of two columns.

## How it showed

An independent test of the clients found it at cc548139. `Report:,Item master` and `Date:,2027-01-05` stand above `id,Description`. The first "looks like a row". Release 0.2.0 takes the file.

## Cause

`Title` does not know a label by its colon.
