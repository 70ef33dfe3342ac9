# B125: a replica writes to its primary by naming a false known place

- Status: mended
- Promises: P89
- Tests: HostileReplicaTest

## How it showed

In a scripted meeting, a hostile replica had the primary log a forged entry, though the primary had kept its disk. It could also leave the primary in `conflict` with every later, honest replica. This breaks P89.
It came with the fix of [B5](B5-a-copy-forgets-a-version.md), and a reviewer who did not write that fix found it.

## Cause

A primary takes entries from a replica that shows the primary's own code for a version that it has lost. At 534a749, a replica whose last entry was in the primary's log never got that far. After B5 it did, if it also named
a known place that the primary lacked. The code of any write that it had not confirmed, or of any recent one once the primary had restarted, then passed for the proof.

## Fix

A log that is part of the primary's can't have a place that the primary's lacks. The primary ends a meeting in which the replica says so, and saves none of what it said about its log.

## Test

`HostileReplicaTest.norByShowingTheCodeOfAWriteThatThePrimaryStillHas`. Without the fix, the primary's disk held the forged entry, with and without a restart.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix read it and reran `HostileReplicaTest`, but scripted no new lie. The check refused no honest replica in the runs on real nodes that [B5](B5-a-copy-forgets-a-version.md) describes: each ended in `serving` or the expected `conflict`.
