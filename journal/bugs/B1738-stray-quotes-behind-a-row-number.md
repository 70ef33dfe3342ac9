# B1738: stray quotes swallow a product, if its number is not in the first column

- Status: open
- Promises: P153, P157, P144
- Tests: audits/stray_quotes_behind_a_row_number.py
- Kind: false-pass
- Symptom: Two stray quotes swallow a short row of product.csv, if the product's number has a space or is not in the first column.

## How it showed

An independent test of the mends to the feeds found it at 402c8f99. It is B1533 with a row number in front, or with the product `AFT DOOR`. The file is taken, and the portfolio lacks that product. 0.2.0 and 8402eae0 take it too.

## Cause

`RowReader.beginsLikeItsRow` looks only at the first column, and only for a single word.
