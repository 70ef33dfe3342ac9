# B1150: a proof shows which assembly a part goes into

- Status: mended
- Promises: P78, P80, P104
- Tests: ExposureTest, access/proof_leads_up_to_an_assembly.py

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

Acme exports `flies(P) :- bom(A, P, _, _), certified(A).` A rival asks why a part flies, and reads the assembly's number, which opens its bill. `sourced(P) :- contract(P, S), outside(S), approved(S).` shows the supplier of a private contract in the same way.

## Cause

`Exposure` called a variable harmless if it stood in any column that some rule exports. The standard rules export every column of `bom` and `outside`, though only to a caller that names the assembly.

## Fix

A variable of a private atom is harmless only if a readable rule gives that very row (`Subsumption`), under a mode that the proof's head already fills, and no other private fact has picked the value out. The standard rules' proofs are unchanged.
