# B3426: an import takes the stock's unit for the line's, even if told to ignore it

- Status: mended
- Promises: P75, P169, P370, P173
- Tests: PropertyContractTest, writes/import_takes_the_stocks_unit.py

## How it showed

An independent test of the imports found it at 55954b78. It needs plain use.

DOOR has 2 of RESIN with `erp:unit` `kg`, and its PANEL has 500 with `g`. Both have `erp:stock:uom` `kg`, which the command names with `--ignore-property`. The import has no note, and `quantities DOOR` is complete, with 502.
It showed in 2 of 2 runs. Without that property, the control is rightly refused for its two units. This is B683, which was mended for files.

Once each, `erp:voltage:unit`, `erp:capacitance:unit` and `erp:business:unit` were saved in `bom_unit`, though they or their namespace were ignored. An assembly then had the unit "v", and nothing inside it had a total.

## Cause

`PropertyContract.unit` ranks the properties by `localName`, which cuts `erp:stock:uom` to `uom`. That is the surest name, so it wins over `erp:unit`, which then counts as read though it is dropped.
`isUnit` is static, and never looks at the ignored names, as `isQuantity` does. Any `…:unit` is read, unless a short list of measures has its namespace.

## A possible fix

Honour `--ignore-property` for units. Read a unit unasked only under the prefixes that `OF_A_LINE` takes for a quantity, and let every other be accounted for like any property. Refuse two that are read and disagree.

## How it was mended

A property is read as a unit only beside a line's quantity, or in a namespace of one word, and never if `--ignore-property` names it. Any other must be accounted for, and two that are read and disagree are refused.
