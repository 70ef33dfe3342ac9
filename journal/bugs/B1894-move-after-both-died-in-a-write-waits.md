# B1894: a move after both nodes died in a write waits for the owner

- Status: open
- Promises: P38, P47
- Tests: caveats/move_after_both_died_in_a_write_waits.py
- Kind: operations
- Symptom: If both nodes die in the middle of a write, and the primary is moved before they have met again, the peer serves nothing until its owner signs. We know no fix.
- Workaround: Let the two copies meet before you move one. Otherwise do as the status says.

## How it showed

A reading of the manual's caveats found it at fae2f5a7. It needs an ordinary fault at both copies, and a move.

The primary has logged a write that the replica lacks, and both are killed. The primary is moved, and all three nodes run. The survivor waits, and names that write. The control has no move, and passes.

## Cause

No replica saw the epoch end, so nothing proves that the write was never acknowledged, as [B175](B175-unconfirmed-write-stops-a-moved-peer.md) needs.

## Why it is open

Both disks are as they would be after the loss of an acknowledged write: see [the argument](../limits-without-a-fix.md#a-move-after-both-nodes-died-in-the-middle-of-a-write-may-wait-for-the-owner-p38-p47).
