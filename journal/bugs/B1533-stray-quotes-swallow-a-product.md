# B1533: stray quotes still swallow a row of product.csv

- Status: open
- Promises: P153, P157, P144
- Tests: audits/stray_quotes_swallow_a_product.py
- Kind: false-pass
- Symptom: Two stray quotes swallow a row of a file of texts without a word, if a space follows its comma or it lacks its last field. The portfolio then passes without that product.

## How it showed

An independent test of the feeds found it at 8402eae0. product.csv has `DOOR,"Big door` and then `HATCH, hatch 24"`. `sync` exits with 0, and the portfolio passes without the failing HATCH. Without the space it is refused. A dry run also loses `HATCH,hatch 24"` below `DOOR,door,"new`, and `HATCH,hatch 24",x` below `DOOR,"Big door`, under a header of three columns.

## Cause

The mend of B1331, `CsvFile.isProse`, passes over such a cell. For the others, `hasInnerLine` needs two lines of the full width.
