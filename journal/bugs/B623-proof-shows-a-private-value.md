# B623: a proof shows the values of a private premise

- Status: open
- Promises: P78, P80
- Tests: caveats/proof_shows_a_private_value.py
- Kind: security
- Symptom: A proof shows the values of a private premise.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

`ok(P) :- contract(P, Supplier), approved(Supplier).` exports only `ok` and `approved`. A rival's `why` shows the secret supplier. Shown in 3 of 3 runs; the control passes. Admitted: SECURITY.

## Cause

ProofSteps.java withholds only the private step. Fix: also withhold each premise with a variable that is shared with a private premise and is not in the head.
