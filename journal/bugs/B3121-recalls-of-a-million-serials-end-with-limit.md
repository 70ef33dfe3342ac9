# B3121: `recalls` ends with `limit` at a member that has shipped a million serial numbers

- Status: mended
- Promises: P244, P103, P50, P145
- Tests: LargeTracesTest, size/recalls_of_a_million_serials_end_with_limit.py

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** One product with one line, a million rows each in `shipment` and `lot_input`, and one notice. The heap is 2 GiB. Ask `recalls`.
- **Seen:** `limit` after 10 to 17 s, with the same false words about the client. The answer has 1,000 rows, and the peer has 2 million facts. With 200,000 it is complete. Shipments can't be dropped without `--allow-withdrawals`, so a member that tracks serial numbers comes to this in time.
- **Cause:** Starts do not page. Each is a `Trace.Start` with a `TreeMap`, charged by `Trace.kept`, and also rows in the tables of `form_start`, `form_key` and `form_lot` at the origin's site. We did not measure the shares.
- **Fix:** Keep starts and customers in paged arrays, by the node's number, and feed them to the walk from the index.
- **How often:** 4 of 4.

## How it was mended

Declarations, notices, starts and findings are now numbers in arrays that can spill (`FindingTable`, `Starts`, `Notices`, `DeclaredValues`), and a row is made when it is written. See [the design](../what-a-recall-reads.md), which also has the cost.
`LargeTracesTest` failed with `limit` without the fix.
