# B782: with three copies, a restarted replica does not catch up while large uploads keep coming

- Status: mended
- Promises: P38
- Tests: ThreeCopiesTest, promises/replica_never_catches_up_beside_uploads.py

## How it showed

An independent check of clients' requests under faults found it at a82eeb51. It needs an ordinary fault.

A peer has 80 MB, and takes uploads of 10 MB back to back. One replica is killed and restarted. Expected: it gets in step. Got: still out after 40 s, with the whole store sent two or three times. With uploads of 4 MB it takes 9 s. three-copies.md admits the starting over. Shown in 3 of 3 runs; the control passes.

## Cause

a large write empties the log (Pipeline.java:91), also under a catch-up. CatchUpSender.java:127 takes that for damage, and each failure doubles the wait before the next try. Hold a large write until the catch-up ends, or keep its parts for that replica.

## Fix

When a large write begins, each catch-up under way copies the entries that it has yet to send into a temporary file, and then the write's parts and its entry. They follow the checkpoint.
Holding the write back would have been less code, but writes must go on during a rebuild (P114).

The file takes at most half of the disk's spare room. Beyond that, or if the replica runs 0.2.0, the catch-up starts over.
