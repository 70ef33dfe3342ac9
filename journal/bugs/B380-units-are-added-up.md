# B380: a total adds grams to kilograms

- Status: mended
- Promises: P75, P99
- Tests: UnitsTest, AmbiguousBillTest

## How it showed

A bill with 500 g of a part on one line and 1 kg on another loaded, and `quantities` gave 501.

## Cause

The column of units was ignored.

## Fix

A load or an import compares the units of each part in its files, and refuses two. The mapping file can convert.
Converting to SI units unasked was rejected: the stored number would no longer be the file's, and nothing stored says what its unit is.
Units are still not stored, so two commands, or two buyers of one member's part, are not compared. That needs a column in `bom` and in every member's exports.
