# B1594: a line keeps a unit that its document no longer gives

- Status: mended
- Promises: P75, P175
- Tests: ImportedUnitsTest

## How it showed

It was suspected from the code, and reproduced at 8402eae0. A document has 5 g of RIVET, and its revision has 5 with no unit. The import exits with 0, and the line stays in grams. At a peer that never had the first, it counts pieces.

## Cause

`ImportedUnits` kept the unit of any stored line, whichever source had given it.

## Fix

The unit stays only if another source gives the line too. Otherwise the import is refused, and with `--force` the line counts pieces.
To drop it in silence would repeat B726 for a tool that has merely stopped writing units.
