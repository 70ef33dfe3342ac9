# B3880: a reseller's second source clears its customers' traced lots

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest, forms/resellers_second_source_clears_a_traced_lot.py

## How it showed

An independent test found it at 4bd7d987. It shows at 7c108c5d too. A lot that was `affected` passes, complete and with no row, after one write that only adds a line and a name in `outside`. The same happens if the non-member replaces the member.

## Cause

`form__offers(P) :- raw(P), not form__non_member(P, _)` turns false, and `form__seller` with it. `FormerSellers.mayBeMade` looks only at new assemblies and at lines from the peer itself, so no seller is kept. If the line is replaced, the seller is kept, but with no row ` offered`, so `form__has_offered` is false.

## How it was mended

`FormerSellers` now looks at every part whose sellers a write of facts can end: one with a new line or input from a non-member, one whose supplier joins `outside`, and one that leaves `raw`, `product` or `shipment`.
It saves the seller and the row ` offered`. A raw part with that row stays on offer beside a non-member, so later lots keep the member too while it supplies the part.

It costs two local queries for each such part that is listed and bought from a member. New quantities in 100,000 lines of a non-member's raw parts took 2.6 s, against 1.9 and 2.0 s before, in two runs each on a loaded machine. A non-member's part of that number may now get the member's notices at this peer, and readers of the part go on learning that member's name.
`aResoldLotKeepsItsSellerBesideANonMember` failed in all four ways without the fix. A part that had both sources from the start is [B3824](B3824-raw-part-with-two-sources-has-no-seller.md).
