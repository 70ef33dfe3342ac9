# B1300: a copy that was down during a read never leaves its note

- Status: mended
- Promises: P1, P12, P14, P41
- Tests: caveats/copy_that_missed_a_read_has_no_witness.py

## How it showed

An independent test of the fix of B1170 found it at cc548139. It needs ordinary faults (three together).

A member reads a write at the replica while the primary restarts. Later both machines go back to snapshots while that member is off. It returns, and both copies' status names the loss. The primary still answers it `complete`, without the write.

## Cause

The request to leave a note was sent once, and only to the copies that were in reach. Nor was a note tried again if its copy was not yet serving.

## Fix

A witness hands a node its partners' notes as well as its own. It believes none of those, but leaves its own note once it has their version. A copy also repeats its requests when a partner is back in reach, and a note that is owed is tried until it has been left. No frame's format changes.

[B1302](B1302-only-the-replica-has-a-witness.md) is what is left.
