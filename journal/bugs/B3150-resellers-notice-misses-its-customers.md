# B3150: a reseller's notice does not reach its customers

- Status: mended
- Promises: P245, P352
- Tests: WorldTracesTest, lots/resellers_notice_misses_its_customers.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** rivet-co buys PIN from a non-member, lists it in `raw`, and also sells it to acme. It recalls lot H-77, with the non-member as `maker`, as its bill has it. Its own recall shows the shipment to acme. acme's passes, though S-1 holds H-77.
- **Cause:** The notice is sent, but `Recalls.forEachMatch` tries only the edge's supplier and the node's member as its maker.
- **Fix:** On an edge to a member's part, match every notice that the member gives for that number.

## How it was mended

A record now names the non-members from which its part is bought, and on an edge to the member a notice counts under any of them. See [the design](../what-a-recall-reads.md), which also has the cost.
