# B654: a revocation that counts is dropped if `part` lists the bought part

- Status: mended
- Promises: P158
- Tests: SlipGateTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

PLATE is bought from a non-member that acme vouches for, is in part.csv, and is revoked. Sync a revoked.csv with only its header. Expected a refusal. PLATE is accepted again. Shown in 3 of 3 runs; the control passes.

## Cause

DroppedRevocationCheck.java:55 picks site certificates by whether the part is listed after the sync. That is wrong both ways. Count every site certificate of a supplier of that part in `bom`, the peer's own too.

## Fix

`LiftedRevocationCheck` asks the peer's own rules what the part holds after the write, with the dropped revocation and without it. A difference from today on needs `--allow-removals`. See [one gate](../one-gate.md).
