# B608: a row above the header is dropped as a title

- Status: mended
- Promises: P153, P157
- Tests: caveats/row_above_the_header.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A spreadsheet sorts `product.csv` with its header, so `DOOR` stands above `id`. `sync` exits with 0 and drops it. `audit --all` passes, though the door has a finding. Shown in 3 of 3 runs; the control passes. Admitted: B532.

## Cause

CsvFile.java:232 knows a row only by a day, a number or three full columns. Fix: refuse any line above the header with as many fields, unless the mapping gives the title's length.

## Fix

A line above the header that could be a row is refused, unless `Title` finds it evidently a title. Each title is reported. See [the decision](../accounting-for-lines.md).
