# B1823: an imported quantity counts as 1 under a name such as `acme:sap:quantity`

- Status: mended
- Promises: P75, P173
- Tests: audits/quantity_under_a_tools_name_counts_one.py, ImportedUnitsTest

## How it showed

An independent test of the mends to the feeds found it at fae2f5a7. PIN has 40, the import has no note, and the line has 1. So it is with `siemens:teamcenter:qty`, `acme:bom:item:quantity`, `erp:line-item:quantity` and `erp:bom_quantity`. With `sap:quantity` the line has 40.

## Cause

The mend of B1725 reads a longer prefix only if it ends in one of seven names, which brings B1530 back for all others. `CycloneDxDocument.quantity` then guesses 1, though the document can be read in two ways.

## Fix

It is that of [B1783](B1783-stock-under-one-prefix-is-a-quantity.md): the import is refused, and an option chooses.
