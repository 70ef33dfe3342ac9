# B741: with three copies, a primary that dies in a large upload leaves no copy answering

- Status: mended
- Promises: P48, P34, P36, P118
- Tests: TwoReplicasTest

## How it showed

An independent test of storage found it at a82eeb51. It needs an ordinary fault.

Kill the primary late in an upload of 2 million rows. Expected: a replica answers within 3 s. Got: 503 from both for 16 to 22 s. An index build does that too. Shown in 3 of 3 runs; the control passes.

## Cause

a replica's read waits in its copy's mailbox (HostedCopy.java:150), where Replicator.java:294 runs `dropParts`. That scans every touched index whole, so the outage grows with the relation. Answer the read index from the published status, or erase in slices.

## Fix

`ReadIndex` has a mailbox of its own, and works from what its copy last published. So no work on the store holds up a read: an undone load, an index, or a disk that hangs.
