# B3890: a reseller that retires a part, and later makes it, clears its customers' traced lots

- Status: open
- Promises: P244
- Tests: forms/reseller_retires_a_part_and_then_makes_it.py
- Kind: false-pass
- Symptom: If your supplier stops buying and listing a part that it sold on, and in a later write makes that number itself, the first maker's notices no longer reach the lots that you trace. The same happens if a rule of its own gives it a line of that part from itself.
- Workaround: The supplier keeps the part in `product`, or lists its lots in `shipment`.

## How it showed

An independent test found it at 4bd7d987. It shows at 7c108c5d too. The lot is `affected` at first, only `unknown` after the first write, and passes after the second. If both are one write, it stays `affected`.

## Cause

`keepSeller` saves the row ` bought`, but only `keepFormerSellers` saves ` offered`. So `form__has_offered` rests on the present lists, and the second write has no line left by which to find a seller.
For rules, `FormerSellers.mayBeMade` lists `product` and `shipment`, and not `raw`.

## A possible fix

Save ` offered` in `keepSeller` whenever the peer offered the part before the write. That mends the replaced line of B3880 too. Add `raw` to that list.
