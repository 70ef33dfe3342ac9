# B1840: after a restore, a node that has read a lost write no longer stops the peer

- Status: mended
- Promises: P41, P123, P14, P108
- Tests: caveats/restore_silences_a_late_witness.py, LostWritesTest

## How it showed

An independent test of the fix of [B1560](B1560-unconfirmed-write-takes-a-used-number.md) found it at fae2f5a7. It needs two lost machines, and a reader that is off or cut off for the first seconds.

x revokes PIN, and z's audit of DOOR fails. x is rebuilt from the runbook's backups, of its store and its nodes' folders, and z connects after x has begun to serve. DOOR passes, nothing is logged, and nobody has signed.
In the control z is running, and x waits for its owner. So it does after snapshots, however late z connects (`caveats/witness_returns_late.py`), as limits.md and [the decision](../witnesses.md) say.

## Cause

`Reached.isLostFrom` takes any number that the store has skipped for one that the owner gave up. But a restore now always skips, also with no signature, and so covers every note that has yet to come back. `NodeMemory.recall` drops those as spent.

## Fix

One bit of a skip's epoch says whether it gives writes up. It is clear after a restore, and such a skip excuses no note. At first a signature set it, which left [B1920](B1920-old-signature-silences-a-late-witness.md). So the peer stops when the witness connects, as after snapshots, and one signature frees it.

## Cost

A restored peer can now stop days later, until its owner signs. No format changes: every earlier skip has the bit set, and 0.2.0 does not read it.
