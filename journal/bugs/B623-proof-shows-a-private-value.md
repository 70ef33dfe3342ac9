# B623: a proof shows the values of a private premise

- Status: mended
- Promises: P78, P80
- Tests: NoninterferenceTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

`ok(P) :- contract(P, Supplier), approved(Supplier).` exports only `ok` and `approved`. A rival's `why` shows the secret supplier. Shown in 3 of 3 runs; the control passes. Admitted: SECURITY.

## Cause

`ProofSteps` withheld only the private step, and not the steps that a rule joins to it.

## Fix

`Exposure` finds the variables of a rule that hold a secret, and the proof withholds every premise that has one. [The decision](../what-leaves-a-peer.md) has the options and the costs.
