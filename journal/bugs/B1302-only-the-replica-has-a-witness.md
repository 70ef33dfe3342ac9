# B1302: a primary that never ran after a read goes on serving the past

- Status: open
- Promises: P1, P12, P14, P41
- Tests: caveats/only_the_replica_has_a_witness.py
- Kind: answer
- Symptom: If a write was read only while the primary was down, and both machines go back to snapshots and meet while that reader is off, only the replica stops when it returns. The primary names the loss, and answers without the write.
- Workaround: If a serving primary's status names a lost write, restart it.

## How it showed

An independent test of the fix of B1170 found it at cc548139. It needs ordinary faults (four together). Admitted: [witnesses](../witnesses.md#what-cant-be-detected).

It is what is left of [B1300](B1300-copy-that-missed-a-read-has-no-witness.md): here the primary does not run between the read and its going back, so it can leave no note.

## Cause

A serving primary believes only its own seal, since otherwise a replica's host could stop it. Nobody has its seal on that write.

## A possible fix

Not built. Each copy would give its partners a sealed note of every version, and a copy that is read would leave those too. That needs a new frame, more traffic for each write, and a file at the witness for each pair of copies, so that a replica's host can't replace the primary's own note.
