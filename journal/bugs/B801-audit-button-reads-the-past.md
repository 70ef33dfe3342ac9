# B801: the Portfolio's Audit button audits the past, so a revoked product looks clean

- Status: open
- Promises: P102, P215
- Tests: clients/audit_button_reads_the_past.py
- Kind: false-pass
- Symptom: The Portfolio's Audit button audits the past, so a revoked product looks clean.

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

Open the Portfolio. A supplier then revokes a certificate. Type the product's number and press Audit: the tree has no finding, while `peerlog audit` exits with 6. Nothing says that the tree is of an earlier time. Shown in 3 of 3 runs; the control passes.

## Cause

console/portfolio/view.js:39 passes `terms`, the `as_of` and `today` of the page's first answer, to every tree. So a tab left open overnight would miss expiries too. Let the button ask with no terms, and date the other trees.
