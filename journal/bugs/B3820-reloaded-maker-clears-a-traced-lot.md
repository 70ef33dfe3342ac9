# B3820: a maker that is emptied and loaded again clears its customers' traced lots

- Status: open
- Promises: P244
- Tests: TraceEdgesTest, lots/reloaded_maker_clears_a_traced_lot.py
- Kind: false-pass
- Symptom: If a maker removes all its parts, bills and lots, and then loads bills that lack a part, a notice for that part no longer reaches the lots that were made with it.
- Workaround: Replace the tables with `peerlog sync`, and do not empty the peer between loads.

## How it showed

A reading of the code suspected it in [B3516](B3516-three-changes-of-a-bill-leave-no-history.md), and its case shows it on real nodes.

## Cause

`BillHistory` drops the history of a peer that has no row left in `bom`, `part`, `raw`, `lot_input` or `shipment`. Otherwise a program that removes its own facts could not then install other rules.

## What was tried

Keeping the history unless the write allows withdrawals failed 3 of the 22 conformance checks in `standard` and `findings`. Those empty a peer and install other rules, as programs for 0.4.0 may, and were refused since `lot_spelling` still had facts. It also misses a maker with lots, whose emptying needs that flag.

## A possible fix

Drop the history at the next install of other rules, and not at the emptying. A feed that empties its peer every night would then keep a copy of its bills for each night, so a line that comes back before any lot is recorded should also leave the history.
