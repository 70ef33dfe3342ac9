# B3890: a reseller that retires a part, and later makes it, clears its customers' traced lots

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest, forms/reseller_retires_a_part_and_then_makes_it.py

## How it showed

An independent test found it at 4bd7d987. It shows at 7c108c5d too. The lot is `affected` at first, only `unknown` after the first write, and passes after the second. If both are one write, it stays `affected`.

## Cause

`keepSeller` saves the row ` bought`, but only `keepFormerSellers` saves ` offered`. So `form__has_offered` rests on the present lists, and the second write has no line left by which to find a seller.
For rules, `FormerSellers.mayBeMade` lists `product` and `shipment`, and not `raw`.

## How it was mended

When a line leaves, `BillHistory` saves ` offered` if the peer was selling that member's lots on. If the listing goes first, `FormerSellers` saves both rows then. Under rules for `bom`, it looks at `raw` too.

It costs a local query and a row for each lost line of a listed part from a member. Replacing 100,000 such lines took 7.0 and 7.3 s, against 4.4 and 3.9 s before, on a loaded machine. `aResoldLotKeepsItsSellerWhenThePartIsRetiredAndThenMade`, in both orders, and `aResoldLotKeepsItsSellerWhenARuleSaysThatThePeerMakesIt` failed without the fix.
