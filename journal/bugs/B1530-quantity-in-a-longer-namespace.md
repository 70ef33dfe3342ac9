# B1530: an imported quantity counts as 1 if its property has two colons

- Status: mended
- Promises: P75, P173
- Tests: audits/quantity_in_a_longer_namespace.py

## How it showed

An independent test of the feeds found it at 8402eae0. PIN has `acme:erp:quantity` 12. The import has no note, and the total is 1. With `erp:quantity` it is 12.

## Cause

`CycloneDxDocument.QUANTITIES` allows one prefix, while a unit's property may have any number.

## Fix

A longer prefix is allowed if it ends in a name such as `erp` or `bom`. A first fix allowed nearly any, and so took a warehouse's stock for the line's quantity.
