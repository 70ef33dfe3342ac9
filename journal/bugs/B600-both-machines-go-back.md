# B600: two machines turned back to snapshots serve the past as complete

- Status: mended
- Promises: P1, P12, P14, P123
- Tests: caveats/both_machines_go_back.py, caveats/witness_returns_late.py, caveats/restore_during_a_query_mixes_histories.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault (at both copies).

Write, snapshot both node folders, write again, and let another member read it. Put both back. That member's next answer is complete without the write, at a lower version than it has seen. Shown in 3 of 3 runs; the control passes. Admitted: README, limits.

## Cause

`Reached` was kept only on the peer's own machines.

## Fix

A node leaves a sealed note with each node that reads its copy, and [that witness hands it back](../witnesses.md). The peer then waits as in B601. A write that no other node has read leaves no trace outside the two machines, so its loss can't be detected.

`restore_during_a_query_mixes_histories.py` stands in for the conformance check `a_peer_is_restored_while_a_query_waits_for_another`, which writes to such a peer with no signature. It has the same steps and verdict, and the owner signs in between.
