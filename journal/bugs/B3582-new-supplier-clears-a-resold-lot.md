# B3582: a resold lot passes its maker's recall once the part leaves the seller's bills

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest, lots/new_supplier_clears_a_resold_lot.py

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** acme's DOOR has PIN of rivet-co. acme lists PIN in `raw`, and has shipped H-77 as a spare, which is `affected`. The next sync has BOLT in its place, and `recalls` passes.
- **Also seen, once:** if only the line's supplier changes, the `affected` row goes too. With PIN not in `raw`, an `unknown` row stays.
- **Control:** the line stays.
- **Broken:** The interface, section 7: "A member's change of its own bills does not clear a lot that it had shipped or recorded."

## Cause

`form__seller` in `trace.dl` reads only today's `bom`. `BillHistory` keeps the lost line under DOOR, and nothing under PIN, whose own lots were sold on.

## How it was mended

When a line of a member's part leaves, `BillHistory` keeps that member under the part, and `form__former_seller` reads it for earlier lots. A later lot is taken for old stock until the part has another supplier or a bill.

Only a line that leaves is a change. From reading the rules, a seller that keeps the line and gives the part a bill of its own still ends the link to that member.
