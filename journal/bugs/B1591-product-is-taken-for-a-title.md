# B1591: a product that was sorted above the header is taken for a title

- Status: mended
- Promises: P153, P157
- Tests: audits/title_above_products_is_refused.py, DoubtfulLinesTest

## How it showed

It was suspected from the code, and reproduced at 8402eae0. `AFT CARGO DOOR` above `id` and `WING` is left out as a title, and so leaves the portfolio. So is `Tail`, in a file that is sorted by a column in which it has a blank.

## Cause

`Title` took any phrase among single words for a title, and looked for an order only in the first column.

## Fix

Where a lost row could pass an audit, a line is no title if sorting by any column would have put it there. It is then refused, unless an empty line sets it off or it names its relation.
`part`, `raw`, `outside` and `standard` keep the looser test, since a short file is often in order by chance, and a row too few only adds findings there.
