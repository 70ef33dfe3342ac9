# B3122: the recall of one serial number reads all shipments of its product

- Status: open
- Promises: P29, P50
- Tests: size/recall_of_one_serial_reads_every_shipment.py
- Kind: overload
- Symptom: The recall of one serial number reads all shipments of its product.

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Ask `recalls PUMP SN-X` at a peer that has shipped 4 million other pumps.
- **Seen:** One row takes 25 s and 8 million facts, each time. With a million it takes 4 to 9 s. If those shipments are of another product, it reads a handful.
- **Cause:** `Recalls.query(part, lot)` has `shipped(part, L, Customer), upper(trim(L)) = key`, which is a scan.
- **Fix:** Keep shipments' lots in `lot_spelling`, and look them up.
- **How often:** 2 of 2.
