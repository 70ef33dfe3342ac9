# B3960: each write to a derived bill asks for the sellers of every raw part

- Status: mended
- Promises: P244
- Tests: forms/write_to_a_derived_bill_asks_about_every_raw_part.py

## How it showed

An independent test gave acme `bom(A, P, S, 1) :- erp(A, P, S).`, and added one row to `erp`. It is a regression of the merge e74e0c4df.

| rows of `erp` | parts in `raw` | at 7c108c5d | at 19141604a |
|---|---|---|---|
| 10,000 | 0 | | 0.04 s |
| 10,000 | 2,000 | 0.03 s | 18 s |
| 25,000 | 5,000 | 0.03 s | no answer in 25 s |

At the last size, installing the same rules with one more fact had no answer in 60 s, against 0.07 s. The times are on four busy cores.

## Cause

Whenever `derivedLines.mayChange()`, `FormerSellers.candidates` takes every part in `raw`, `product` and `shipment`. `raw` is new in that list. `forEach` then calls `sellersOf` twice for each that a member supplies.
`form__seller` asks `bom(_, P, S, _)` by part, and `erp` has no index for that, so each call scans it. A thread dump showed the write in `FormerSellers.sellersOf`.

## Fix

For a write of facts, the candidates come from the lines that the touched assemblies gain. For new rules, only a listed part that now has a bill, or a supplier that is no other member, is asked about.
`aResoldLotKeepsItsSellerWhenARowOfTheRulesTableMakesThePart` holds that to the same answers.
