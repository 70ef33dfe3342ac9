# B684: a base quantity that stands only on the product's line is dropped

- Status: mended
- Promises: P157, P167
- Tests: files/base_quantity_on_the_products_line.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

An indented bill has `Base quantity` 100 at level 0, and 400 bolts below. With `columns.per`, the total is 400, and not 4. Shown in 3 of 3 runs; the control passes.

## Cause

SheetReader.java:105 reads nothing but the number from a product's line, and RowReader.java:262 takes a blank `per` for 1. Pass it down, or refuse. A product's own quantity of 100 is dropped too.

## Fix

A product's base quantity goes for its lines that have none. A product's own quantity other than one is refused. See [the decision](../accounting-for-lines.md).
