# B632: a very slow node that answers pings is not failed over

- Status: open
- Promises: P34, P48
- Tests: caveats/slow_node_is_not_failed_over.py
- Kind: operations
- Symptom: A very slow node that answers pings is not failed over.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

One copy's node runs 4 ms in each 150. Three queries of 1 s all end at their deadline of 6 s, though its other copy is idle. Shown in 3 of 3 runs; the control passes. Admitted: limits.

## Cause

Only a missed ping turns a query to the other copy. Fix: when a site has taken a share of the deadline, try the other copy at the held version, and remember which was quicker.
