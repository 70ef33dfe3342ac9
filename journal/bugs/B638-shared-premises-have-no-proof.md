# B638: a true row has no proof if premises are shared

- Status: mended
- Promises: P30
- Tests: caveats/shared_premises_have_no_proof.py, ProofTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A rule uses one premise twice, 25 steps deep. The query is complete, and `why` gets 503. Shown in 3 of 3 runs; the control passes. Admitted: limits, journal/proofs.md.

## Cause

ProofSteps.java copies each premise, and stops at 1 MiB. Fix: send each step once, and refer to it; or cut the tree, and let the client ask on.

## Fix

When a tree would pass 1 MiB, `SharedSteps` rewrites it so that each step has its premises only where it first appears. Later uses are `"by": "repeated"`, a kind that only such proofs have; smaller ones are as before. A proof that rests on a rewritten one is rewritten too, or it would double again for ten steps. An origin of 0.2.0 can't read such a proof, and gives 503 as it did.

`ProofTest` required the `limit`. That test now requires it of a proof whose distinct steps are too large.
