# B1738: stray quotes swallow a product, if its number is not in the first column

- Status: open
- Promises: P153, P157, P144
- Tests: DoubtfulLinesTest
- Kind: false-pass
- Symptom: Two stray quotes swallow a row of product.csv, if that row reads as prose, as `AFT DOOR, rear` does.

## How it showed

An independent test of the mends to the feeds found it at fef4809f. It is B1533 with a row number in front, or with the product `AFT DOOR`. The file is taken, and the portfolio lacks that product. 0.2.0 and 8402eae0 take it too.

## Cause

`RowReader.beginsLikeItsRow` looks only at the first column, and only for a single word.

## Fix

In part. In a list of products, a later line of a quoted cell is judged by the column that has the product's number. It is a row if it shows two of three signs: that field is spelt like a number, no space follows the first separator, and the line ends in a digit, as before an inch mark.
A line with one sign, such as `AFT DOOR, rear`, can't be told from `STAINLESS STEEL, painted`, and is read as prose.
