# B600: two machines turned back to snapshots serve the past as complete

- Status: open
- Promises: P1, P12, P14, P123
- Tests: caveats/both_machines_go_back.py
- Kind: loss
- Symptom: Two machines turned back to snapshots serve the past as complete.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault (at both copies).

Write, snapshot both node folders, write again, and let another member read it. Put both back. That member's next answer is complete without the write, at a lower version than it has seen. Shown in 3 of 3 runs; the control passes. Admitted: README, limits.

## Cause

Reached.java keeps its note only on the peer's own machines. Partial fix: each origin saves the highest place that it has seen of each peer, and sends it with calls; a copy behind it stops. A starting pair also asks witnesses.
