# B1300: a copy that was down during a read never leaves its note

- Status: open
- Promises: P1, P12, P14, P41
- Tests: caveats/copy_that_missed_a_read_has_no_witness.py
- Kind: answer
- Symptom: If a member read a write while the primary was down, and both machines later go back to snapshots, the primary can answer that member without the write.

## How it showed

An independent test of the fix of B1170 found it at cc548139. It needs ordinary faults (three together).

A member reads a write at the replica while the primary restarts. Later both machines go back to snapshots while that member is off. It returns, and both copies' status names the loss. The primary still answers it `complete`, without the write.

## Cause

The request to leave a note was sent once, and only to the copies that were in reach. Nor was a note tried again if its copy was not yet serving.
