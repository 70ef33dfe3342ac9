# B1783: `stock:quantity` is imported as a line's quantity

- Status: mended
- Promises: P75, P173
- Tests: audits/stock_under_one_prefix_is_a_quantity.py, ImportedUnitsTest

## How it showed

An independent test of the mends to the feeds found it at 8402eae0, with B1725.

## Cause

`CycloneDxDocument.QUANTITIES` takes any single prefix for a tool's name.

## Fix

A property is read only under a name that is known to mean a line's quantity. If a component has none, but has another quantity that is not 1, the import is refused, and `--quantity` or `--not-quantity` chooses.
A list of prefixes such as `stock` was not tried: an unlisted word would give a wrong total, while here it gives a refusal.

It costs an option for a document that has only, say, `erp:warehouse:quantity`, which 0.2.0 took for 1, or `sap:quantity`, which 0.2.0 also took for 1, wrongly.
