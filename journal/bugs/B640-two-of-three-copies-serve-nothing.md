# B640: two of three copies are up, and the peer serves nothing

- Status: open
- Promises: P34, P37, P38, P114
- Tests: caveats/two_of_three_copies_serve_nothing.py
- Kind: operations
- Symptom: With three copies, a primary that crashes while a replica is down serves nothing until that replica is back, and nor does the other replica.
- Workaround: Start the replica, or drop it as docs/three-copies.md says.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

One replica is down, and the primary restarts. Neither it nor the current replica answers or takes writes. Two copies would serve. Shown in 3 of 3 runs; the control passes. Admitted: three-copies.

## Cause

The primary can't know that its disk is current. Partial fix: believe Reached.java's note after a clean stop; or record at the live replica that the other was left out, as journal/second-replica.md proposes.

## Fix

In part. A primary that is stopped in order [makes one replica whole](../retiring-a-primary.md), and starts again with that one alone. `membership/losses_of_three_copies.py` shows it on real nodes, as `ThreeCopiesTest` does in the simulation.

After a crash it still waits, and the case now kills it. Take two runs, in both of which replica B is down and replica A has lost the primary:

1. The primary crashed, and starts again.
2. A was cut off. B came back, confirmed a write, and went down. The primary's machine then went back to a snapshot.

The primary and A are in the same state in both, and to serve in the second loses a write to one bad disk (P127). To rule it out, writes would have to wait for A though B is in step, against P114.
