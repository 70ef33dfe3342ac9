# B3580: a maker that loads no lots clears its customer's traced lots when it replaces a part

- Status: open
- Promises: P244
- Tests: lots/maker_without_lots_clears_a_traced_lot.py
- Kind: false-pass
- Symptom: A buyer's shipped lot traces lot G-7 of a member's assembly. That member loads no lots, and replaces a recalled part in the assembly. The buyer's `recalls` now passes.
- Workaround: The maker loads any one row of `shipment` before it changes a bill.

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** acme's S-1 has the input G-7 of rivet-co's GEAR, which holds the recalled PIN. rivet-co syncs a bill with PIN-B. `recalls` at acme goes from `affected` to "passed".
- **Control:** rivet-co has one shipment, of another part, and the finding stays.
- **Broken:** docs/recalls.md says "trace another member's assemblies if its changes of their bills must reach you", and the interface says that a member need load none of these tables. The buyer can't see whether it does.

## Cause

`BillHistory.check` keeps no lost line, and calls `forgetAll`, if the peer has no row of `lot_input` or `shipment`. But its customers' inputs name its lots.

## A possible fix

Keep lost lines at such a peer too. All its lots then hold them for good, since none has a mark; if that is too much, give a named lot of a changed part `unknown` there. At the least, mend the manual's advice.
