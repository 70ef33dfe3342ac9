# B654: a revocation that counts is dropped if `part` lists the bought part

- Status: open
- Promises: P158
- Tests: files/dropped_revocation_of_a_listed_bought_part.py
- Kind: false-pass
- Symptom: A revocation that counts is dropped if `part` lists the bought part.

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

PLATE is bought from a non-member that acme vouches for, is in part.csv, and is revoked. Sync a revoked.csv with only its header. Expected a refusal. PLATE is accepted again. Shown in 3 of 3 runs; the control passes.

## Cause

DroppedRevocationCheck.java:55 picks site certificates by whether the part is listed after the sync. That is wrong both ways. Count every site certificate of a supplier of that part in `bom`, the peer's own too.
