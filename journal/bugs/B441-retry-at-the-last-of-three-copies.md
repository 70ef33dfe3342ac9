# B441: a retry at the last of three copies is incomplete though the peer was not written

- Status: open
- Promises: P34
- Tests: SimulationTest
- Kind: operations
- Symptom: If a query loses a peer's primary and then one of its two replicas, it can end with `version_gone` though the other replica answers and nobody has written to the peer.
- Workaround: Ask again.

## How it showed

`tools/simulate --three-copies` calls that verdict unjust in seeds 850593 and 851128, two of 2,107. Both fail without the fix of B474 too. Only the second was traced.

## Cause

From the trace and the code, and not confirmed by a fix: `TriedRoutes.lossAge` assumes that writes have skipped the lost replica, unless the primary says otherwise. The origin must then ask that replica what it read, and can't.
A replica that has confirmed that it is up to date could say how long ago the peer was last written, as the primary does.
