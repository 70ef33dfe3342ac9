# B1840: after a restore, a node that has read a lost write no longer stops the peer

- Status: open
- Promises: P41, P123, P14, P108
- Tests: caveats/restore_silences_a_late_witness.py
- Kind: false-pass
- Symptom: If both of a peer's machines are rebuilt from backups while the nodes that had read a later write are off, the peer serves without that write for good. It does not stop when they connect, and `peerlog status` says that all is well.
- Workaround: After a restore, send again whatever was written since the backup.

## How it showed

An independent test of the fix of [B1560](B1560-unconfirmed-write-takes-a-used-number.md) found it at fae2f5a7. It needs two lost machines, and a reader that is off or cut off for the first seconds.

x revokes PIN, and z's audit of DOOR fails. x is rebuilt from the runbook's backups, of its store and its nodes' folders, and z connects after x has begun to serve. DOOR passes, nothing is logged, and nobody has signed.
In the control z is running, and x waits for its owner. So it does after snapshots, however late z connects (`caveats/witness_returns_late.py`), as limits.md and [the decision](../witnesses.md) say.

## Cause

`Reached.isLostFrom` takes any number that the store has skipped for one that the owner gave up. But a restore now always skips, also with no signature, and so covers every note that has yet to come back. `NodeMemory.recall` drops those as spent.
