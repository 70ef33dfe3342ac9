# B626: a restored backup brings forgotten versions back

- Status: open
- Promises: P109
- Tests: caveats/restore_brings_back_the_forgotten.py
- Kind: security
- Symptom: A restored backup brings forgotten versions back.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

Back up, `forget`, lose both stores, and restore. A rival reads the forgotten row with `as_of`, though both node folders survived. Shown in 3 of 3 runs; the control passes. Admitted: http-api.

## Cause

Forgetting.java keeps the order only beside the store. Fix: keep it in the node's folder too, as revocations are, and apply it at each start.
