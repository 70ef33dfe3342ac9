# B1538: the console lists no change when a known finding spreads to another product

- Status: mended
- Promises: P215
- Tests: clients/console_misses_a_newly_failing_product.py

## How it showed

An independent test of the feeds found it at 8402eae0. HATCH passes in the record, and then gains DOOR's uncertified part. The banner and the table are right, but the list of changes is empty.

## Cause

`keepRecord` drops the lists of products and keeps no count of them, so `changesBetween` can't compare them.

## Fix

It keeps a hash of each finding's products, and lists the finding as changed if that differs.
