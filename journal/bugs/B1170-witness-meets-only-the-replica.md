# B1170: a replica answers its witness from the past while the primary is down

- Status: mended
- Promises: P1, P12, P14
- Tests: caveats/witness_meets_only_the_replica.py

## How it showed

An independent test of the fix of B600 found it at f859535e. It needs ordinary faults (three together).

A member reads a write at the primary. Both machines go back to snapshots while that member is off. The primary stops, and the member returns. The replica answers it `complete`, without the write. Shown in 2 of 2 runs; the control passes.

## Cause

A copy believes only its own seal. A replica that was read asked its primary to leave a note, but a primary asked nobody.

## Fix

A copy that is read asks every other copy to leave a note. That is two more small frames for each version that a node reads at a primary, or four with three copies.
