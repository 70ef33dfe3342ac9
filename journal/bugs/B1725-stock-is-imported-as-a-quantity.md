# B1725: a stock is imported as a line's quantity

- Status: mended
- Promises: P75, P173
- Tests: audits/stock_is_imported_as_a_quantity.py

## How it showed

An independent test of the mends to the feeds found it at f6ec40e1. The line gets 5000, as it does from `erp:on-hand:qty`, `erp:purchase-order:quantity`, `erp:packaging:quantity` and `erp:min_order:qty`. 0.2.0 and 8402eae0 store 1. `stock:quantity` is misread at 8402eae0 too.
Beside `erp:quantity`, such a property now refuses the document, and no option lifts that.

## Cause

The mend of B1530 allows any prefix but for eight exact inner names.

## Fix

A longer prefix is read only if it ends in a name such as `erp` or `bom`, as [B1530](B1530-quantity-in-a-longer-namespace.md) says. B1783 replaces that rule.
