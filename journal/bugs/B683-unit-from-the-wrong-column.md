# B683: the unit is read from the wrong column

- Status: mended
- Promises: P157, P169
- Tests: files/unit_from_the_wrong_column.py

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

A bill has `Unit` and `Stock UOM`, and the mapping converts grams. 2 kg and 500 g give a total of 502, and not 2.5. Shown in 3 of 3 runs; the control passes.

## Cause

UnitNames.java:14 prefers any name that ends in `uom`, and takes the first of several. An import does likewise: with the property `erp:weight:unit`, 8 bolts are stored as 8 kg (seen once). Refuse where several columns fit and disagree, and leave out other measures' units.

## Fix

A line's own unit goes before a stock unit, those of weights and prices are passed over, and columns that fit equally must agree. See [the decision](../accounting-for-lines.md).
