# B1235: `quantities` gives a bought part the bill of its maker's own part of that number

- Status: mended
- Promises: P75
- Tests: AcceptedFindingsTest

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs plain use, and came with the fix of B714.

Rivet Co makes PIN from one ROD, and buys ten other PINs from Pinco for each HINGE. It has no `product` table. Acme's door has two of its pins and a hinge. `quantities` gives 12 rods and exits with 0. At a82eeb51 it gives 2. The control passes.

## Cause

`subcontracted` knows that a part is sold only from `product`, which is optional. `QuantityTotals` then adds the member's line to the non-member's.

## Fix

If the product has a part both from its maker and from a non-member, nothing inside that part has a total, and the rows say why. They have one once the maker lists the part in `product`. A product that has only the bought one still counts the bill, since nothing in its answer tells it from a subcontracted part.

Shown by `AcceptedFindingsTest.nothingHasATotalInsideANumberThatIsBothSoldAndBought`.
