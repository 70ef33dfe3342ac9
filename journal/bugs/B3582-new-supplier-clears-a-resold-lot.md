# B3582: a resold lot passes its maker's recall once the part leaves the seller's bills

- Status: open
- Promises: P244
- Tests: lots/new_supplier_clears_a_resold_lot.py
- Kind: false-pass
- Symptom: A member has shipped lot H-77 of a part that it buys from another member, which recalls that lot. The seller takes the part out of its bill, and `recalls` passes.
- Workaround: Keep the line in a bill.

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** acme's DOOR has PIN of rivet-co. acme lists PIN in `raw`, and has shipped H-77 as a spare, which is `affected`. The next sync has BOLT in its place, and `recalls` passes.
- **Also seen, once:** if only the line's supplier changes, the `affected` row goes too. With PIN not in `raw`, an `unknown` row stays.
- **Control:** the line stays.
- **Broken:** The interface, section 7: "A member's change of its own bills does not clear a lot that it had shipped or recorded."

## Cause

`form__seller` in `trace.dl` reads only today's `bom`. `BillHistory` keeps the lost line under DOOR, and nothing under PIN, whose own lots were sold on.

## A possible fix

When a line of a member's part leaves, keep that supplier under the part, with the change's number, and let `form__seller` read it for lots that have no later mark.
