# B782: with three copies, a restarted replica does not catch up while large uploads keep coming

- Status: open
- Promises: P38
- Tests: promises/replica_never_catches_up_beside_uploads.py
- Kind: operations
- Symptom: With three copies, a restarted replica does not catch up while large uploads keep coming.

## How it showed

An independent check of clients' requests under faults found it at a82eeb51. It needs an ordinary fault.

A peer has 80 MB, and takes uploads of 10 MB back to back. One replica is killed and restarted. Expected: it gets in step. Got: still out after 40 s, with the whole store sent two or three times. With uploads of 4 MB it takes 9 s. three-copies.md admits the starting over. Shown in 3 of 3 runs; the control passes.

## Cause

a large write empties the log (Pipeline.java:91), also under a catch-up. CatchUpSender.java:127 takes that for damage, and each failure doubles the wait before the next try. Hold a large write until the catch-up ends, or keep its parts for that replica.
