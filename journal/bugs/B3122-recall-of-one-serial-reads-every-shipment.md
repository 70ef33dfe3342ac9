# B3122: the recall of one serial number reads all shipments of its product

- Status: mended
- Promises: P29, P50
- Tests: TraceEdgesTest, size/recall_of_one_serial_reads_every_shipment.py

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Ask `recalls PUMP SN-X` at a peer that has shipped 4 million other pumps.
- **Seen:** One row takes 25 s and 8 million facts, each time. With a million it takes 4 to 9 s. If those shipments are of another product, it reads a handful.
- **Cause:** `Recalls.query(part, lot)` has `shipped(part, L, Customer), upper(trim(L)) = key`, which is a scan.
- **Fix:** Keep shipments' lots in `lot_spelling`, and look them up.
- **How often:** 2 of 2.

## How it was mended

The store now indexes a lot's folded key itself (`Spellings`), in the write that saves the fact, and makes that index anew at a start if another release has written since. No answer reads the spellings in `lot_spelling`. `form__shipped` looks a shipment up by that key. See [the design](../what-a-recall-reads.md), which also has the cost.
