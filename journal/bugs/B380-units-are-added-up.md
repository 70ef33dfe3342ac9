# B380: a total adds grams to kilograms

- Status: mended
- Promises: P75, P99
- Tests: UnitsTest, StoredUnitsTest, ImportedUnitsTest, UnitTotalsTest, AmbiguousBillTest

## How it showed

A bill with 500 g of a part on one line and 1 kg on another loaded, and `quantities` gave 501.

## Cause

The column of units was ignored.

## Fix

A load or an import compares the units of each part in its files, and refuses two. The mapping file can convert.
Converting to SI units unasked was rejected: the stored number would no longer be the file's.
That left two commands, and two buyers of one member's part, uncompared. So units are now [stored](../stored-units.md), and so is the unit that a bill is for. That page says what is left.
