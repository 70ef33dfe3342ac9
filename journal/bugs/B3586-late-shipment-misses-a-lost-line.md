# B3586: a lot that was shipped before a bill changed passes, if its row is loaded after the bill

- Status: open
- Promises: P244
- Tests: lots/late_shipment_misses_a_lost_line.py
- Kind: false-pass
- Symptom: A member syncs its new bill and then its shipments, in two commands. A lot whose `day` is long before the change does not hold the replaced part, and passes its recall.
- Workaround: Give both files to one command, or load the lots first.

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** DOOR's recalled PIN is replaced. The next command adds S-2, shipped on 2026-02-03. `recalls DOOR S-2` passes, while S-1, of the day before, is `affected`.
- **Control:** the two commands in the other order.
- **Broken:** The interface, section 7: "A member's change of its own bills does not clear a lot that it had shipped or recorded." docs/recalls.md says "since the lot was first shipped or recorded", and does not say that `day` is not read.

## Cause

`BillHistory.markNewLots` goes by the order of writes alone. journal/what-a-recall-reads.md rejects days as the only test.

## A possible fix

Keep each change's day, and use it beside the order: mark a new shipment only with the first change that is not before its `day`. That errs on the safe side.
