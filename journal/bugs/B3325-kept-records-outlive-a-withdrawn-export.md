# B3325: kept records outlive a withdrawn export

- Status: open
- Promises: P235
- Tests: access/kept_records_outlive_a_withdrawn_export.py
- Kind: security
- Symptom: Kept records outlive a withdrawn export.

## How it showed

An independent test of rights and secrets found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme audits and recalls two makers. One has a copy on acme's node, and withdraws `source` and `component`. The other withdraws `component` alone. Three audits of each say `denied`. Their notices and input lots are still in `data/kept` 45 s later.
  In a wider run, all 8 makers in those two states stayed, also after two portfolios, and the 8 others were erased within 15 s.
- **Cause:** `KeptTable.denied` erases only a peer that is in `withheld`, which `given` fills from a visit's entry without `MAY_KEEP`. For a closed maker on the same node, `VisitRun.takeCall` leaves the call to the tables, so no entry comes.
  Without `component`, the sparse dossier may still be kept, so the peer is never in `withheld`, though its records of other shapes have the lines.
- **Fix:** erase a giver's records whenever its own node denies an export that a kept shape needs. That costs only the next audit's bytes.
