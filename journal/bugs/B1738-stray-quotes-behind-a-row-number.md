# B1738: stray quotes swallow a product, if its number is not in the first column

- Status: mended
- Promises: P153, P157, P144
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds found it at fef4809f. It is B1533 with a row number in front, or with the product `AFT DOOR`. The file is taken, and the portfolio lacks that product. 0.2.0 and 8402eae0 take it too.

## Cause

`RowReader.beginsLikeItsRow` looks only at the first column, and only for a single word.

## A first attempt

It mended a part. In a list of products, a later line of a quoted cell is judged by the column that has the product's number. It is a row if it shows two of three signs: that field is spelt like a number, no space follows the first separator, and the line ends in a digit, as before an inch mark.
A line with one sign, such as `AFT DOOR, rear`, can't be told from `STAINLESS STEEL, painted`, and is read as prose.

## Fix

`StrayQuotes` asks the reader itself. Where a lost row could pass an audit, a quoted field is refused if, with its quotes read as plain text, its first line and a later one would both be taken. The mapping file's `multiline = true` chooses the other reading. Spelling still counts only below a line that lacks a value (B1874).

A first version also refused a later line whose first line is no row, in any file with a padded field. `RandomFilesTest` showed at seed 9 that this refuses a sound bill, so there a space after each separator still marks prose.

It costs that key for a list of products with a name such as `Cargo door` above `Steel, painted` (B1739).
A later line with no separator inside the quotes is no sign of a row if the number is in the first column, since that number would have to end in a quote. To refuse it would refuse every name of two lines.
