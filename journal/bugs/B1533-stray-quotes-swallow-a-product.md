# B1533: stray quotes still swallow a row of product.csv

- Status: mended
- Promises: P153, P157, P144
- Tests: audits/stray_quotes_behind_a_row_number.py, audits/stray_quotes_swallow_a_product.py, DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at 8402eae0. product.csv has `DOOR,"Big door` and then `HATCH, hatch 24"`. `sync` exits with 0, and the portfolio passes without the failing HATCH. Without the space it is refused. A dry run also loses `HATCH,hatch 24"` below `DOOR,door,"new`, and `HATCH,hatch 24",x` below `DOOR,"Big door`, under a header of three columns.

## Cause

The mend of B1331, `CsvFile.isProse`, passes over such a cell. For the others, `hasInnerLine` needs two lines of the full width.

## Fix

Where a lost row could pass an audit, a later line of the cell counts as a row if it begins with something like a part's number and a separator, whatever its width. That is one word, in capitals or with a digit.
