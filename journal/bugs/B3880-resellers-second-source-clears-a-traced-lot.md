# B3880: a reseller's second source clears its customers' traced lots

- Status: open
- Promises: P244
- Tests: forms/resellers_second_source_clears_a_traced_lot.py
- Kind: false-pass
- Symptom: Your supplier sells on a member's part, and lists it only in `raw`. Once it also buys that number from a non-member, the member's notices no longer reach your lots, even those that you trace.
- Workaround: The supplier lists the part in `product`, or ships it.

## How it showed

An independent test found it at 4bd7d987. It shows at 7c108c5d too. A lot that was `affected` passes, complete and with no row, after one write that only adds a line and a name in `outside`. The same happens if the non-member replaces the member.

## Cause

`form__offers(P) :- raw(P), not form__non_member(P, _)` turns false, and `form__seller` with it. `FormerSellers.mayBeMade` looks only at new assemblies and at lines from the peer itself, so no seller is kept. If the line is replaced, the seller is kept, but with no row ` offered`, so `form__has_offered` is false.

## A possible fix

Have `mayBeMade` give each part of an added line from a non-member, and of an added `lot_input` or `outside` row. That keeps earlier lots. docs/recalls.md promises later ones too, while the member still supplies the part.
