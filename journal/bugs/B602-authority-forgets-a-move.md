# B602: an authority that forgets a move loses acknowledged writes

- Status: open
- Promises: P1, P194, P196
- Tests: caveats/authority_forgets_a_move.py
- Kind: loss
- Symptom: An authority that forgets a move loses acknowledged writes.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault (three together).

The replica moves off a stopped node, and a write follows. The administrator's and owner's folders go back in place, so the next directory restores the old placement. The primary is rebuilt from its folder's backup. The left-over copy is served, though a running node has the write. Shown in 3 of 3 runs; the control passes. Admitted: limits, journal/stale-authority.md.

## Cause

StaleDirectory.java relies on a file's time of creation. Fix: chain each directory to its predecessor's hash, so that nodes refuse a fork; and require a running node's recent directory before every signature.
