# B3062: a reseller's notice and declaration miss the customers to which it sells the part

- Status: open
- Promises: P244, P246, P352
- Tests: clients/resellers_notice_misses_its_customer.py
- Kind: false-pass
- Symptom: A reseller's notice and declaration miss the customers to which it sells the part.

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Rivet Co buys TAPE from Stickwell for a kit, and also sells it to Acme. It has a notice for lot L7 of Stickwell's TAPE, and declares that TAPE as RU. Acme's SN-1 has lot L7 of TAPE from Rivet Co. Acme's `recalls` passes, and its `screen origin` passes on Rivet Co's `*`. Only the audit notices (`made_and_bought`).
- **Cause:** `Recalls.forEachMatch` and `Screen.declarationsAt` keep only the statements whose maker is the edge's supplier or the member. The record does carry the others.
- **Fix:** on an edge that names the member, count the statements of each non-member from which it buys that number, and do not let its own `*` cover such a part.
