# B3580: a maker that loads no lots clears its customer's traced lots when it replaces a part

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest, lots/maker_without_lots_clears_a_traced_lot.py

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** acme's S-1 has the input G-7 of rivet-co's GEAR, which holds the recalled PIN. rivet-co syncs a bill with PIN-B. `recalls` at acme goes from `affected` to "passed".
- **Control:** rivet-co has one shipment, of another part, and the finding stays.
- **Broken:** docs/recalls.md says "trace another member's assemblies if its changes of their bills must reach you", and the interface says that a member need load none of these tables. The buyer can't see whether it does.

## Cause

`BillHistory.check` keeps no lost line, and calls `forgetAll`, if the peer has no row of `lot_input` or `shipment`. But its customers' inputs name its lots.

## How it was mended

Every peer with the tables of lots keeps its lost lines. A maker's lots that it has not recorded have no mark, so they hold them. The history is dropped only when the peer has no row left in `bom`, `part`, `raw`, `lot_input` or `shipment`, so that an emptied peer can take other rules.

**Cost:** at a member with no lots too, a write that takes lines away now adds up to four rows for each, and one for each assembly above. Other writes add none.
Among a million lines, on one core with 2 GiB on a very busy machine, the first load took 25 s, taking 1,000 lines away 1.1 s, and taking 500,000 away 95 s. Each was run once, and not without the fix.
