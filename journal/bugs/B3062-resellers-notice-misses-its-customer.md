# B3062: a reseller's notice and declaration miss the customers to which it sells the part

- Status: mended
- Promises: P244, P246, P352
- Tests: WorldTracesTest, clients/resellers_notice_misses_its_customer.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Rivet Co buys TAPE from Stickwell for a kit, and also sells it to Acme. It has a notice for lot L7 of Stickwell's TAPE, and declares that TAPE as RU. Acme's SN-1 has lot L7 of TAPE from Rivet Co. Acme's `recalls` passes, and its `screen origin` passes on Rivet Co's `*`. Only the audit notices (`made_and_bought`).
- **Cause:** `Recalls.forEachMatch` and `Screen.declarationsAt` keep only the statements whose maker is the edge's supplier or the member. The record does carry the others.
- **Fix:** on an edge that names the member, count the statements of each non-member from which it buys that number, and do not let its own `*` cover such a part.

## How it was mended

A record now names the non-members from which its part is bought, and on an edge to the member a notice counts under any of them. A maker now gives each declaration under every name that a bill can have for the part's maker, as an expired one under all but its own. So it can be a finding, and covers nothing. See [the design](../what-a-recall-reads.md), which also has the cost.
