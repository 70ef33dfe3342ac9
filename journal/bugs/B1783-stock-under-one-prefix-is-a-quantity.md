# B1783: `stock:quantity` is imported as a line's quantity

- Status: open
- Promises: P75, P173
- Tests: audits/stock_under_one_prefix_is_a_quantity.py
- Kind: answer
- Symptom: An import takes a property such as `stock:quantity` for the line's quantity, so totals are wrong.
- Workaround: Give `cdx:device:quantity`, which comes first.

## How it showed

An independent test of the mends to the feeds found it at 8402eae0, with B1725.

## Cause

`CycloneDxDocument.QUANTITIES` takes any single prefix for a tool's name. No mend was tried.
