# B640: two of three copies are up, and the peer serves nothing

- Status: open
- Promises: P34, P37, P38, P114
- Tests: caveats/two_of_three_copies_serve_nothing.py
- Kind: operations
- Symptom: Two of three copies are up, and the peer serves nothing.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

One replica is down, and the primary restarts. Neither it nor the current replica answers or takes writes. Two copies would serve. Shown in 3 of 3 runs; the control passes. Admitted: three-copies.

## Cause

The primary can't know that its disk is current. Partial fix: believe Reached.java's note after a clean stop; or record at the live replica that the other was left out, as journal/second-replica.md proposes.
