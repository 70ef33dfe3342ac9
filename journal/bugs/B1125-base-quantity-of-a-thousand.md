# B1125: a bill for 1,000 of a product is taken to be for one

- Status: mended
- Promises: P75, P157, P167
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at 76f00299. With `numbers = "1.234,5"`, a product's line has `1.000` and its bolts `4.000`. The total is 4000 bolts a door. A product's `0001` is refused.

## Cause

The mend of B684 judged the product's quantity by a pattern, and not in the file's style.

## Fix

It is read like any other quantity, and compared with 1.
