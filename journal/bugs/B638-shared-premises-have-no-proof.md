# B638: a true row has no proof if premises are shared

- Status: open
- Promises: P30
- Tests: caveats/shared_premises_have_no_proof.py
- Kind: operations
- Symptom: A true row has no proof if premises are shared.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A rule uses one premise twice, 25 steps deep. The query is complete, and `why` gets 503. Shown in 3 of 3 runs; the control passes. Admitted: limits, journal/proofs.md.

## Cause

ProofSteps.java copies each premise, and stops at 1 MiB. Fix: send each step once, and refer to it; or cut the tree, and let the client ask on.
