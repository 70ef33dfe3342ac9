# B3586: a lot that was shipped before a bill changed passes, if its row is loaded after the bill

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest, lots/late_shipment_misses_a_lost_line.py

## How it showed

An independent test of the fixes found it at bfc84282, in every run.

- **Steps:** DOOR's recalled PIN is replaced. The next command adds S-2, shipped on 2026-02-03. `recalls DOOR S-2` passes, while S-1, of the day before, is `affected`.
- **Control:** the two commands in the other order.
- **Broken:** The interface, section 7: "A member's change of its own bills does not clear a lot that it had shipped or recorded." docs/recalls.md says "since the lot was first shipped or recorded", and does not say that `day` is not read.

## Cause

`BillHistory.markNewLots` goes by the order of writes alone. journal/what-a-recall-reads.md rejects days as the only test.

## How it was mended

`BillHistory` keeps the first change of each day. A shipment's lot has seen every change from its `day` on, and so have its inputs, also if they were marked as later before. A shipment on the very day of a change counts as earlier, since that is the safe side.

**Cost:** a lot that is shipped later on that day holds the lost line too, and so does old history that is loaded after a bill was corrected. The manual says how to withdraw such a line.
