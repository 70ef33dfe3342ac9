# B1538: the console lists no change when a known finding spreads to another product

- Status: open
- Promises: P215
- Tests: clients/console_misses_a_newly_failing_product.py
- Kind: answer
- Symptom: The console says "The same findings" since the last record, though a product that passed then now fails for a part that was a finding in another.

## How it showed

An independent test of the feeds found it at 8402eae0. HATCH passes in the record, and then gains DOOR's uncertified part. The banner and the table are right, but the list of changes is empty.

## Cause

`keepRecord` drops the lists of products and keeps no count of them, so `changesBetween` can't compare them.
