# B1302: a primary that never ran after a read goes on serving the past

- Status: mended
- Promises: P1, P12, P14, P41
- Tests: LostWritesTest, caveats/only_the_replica_has_a_witness.py

## How it showed

An independent test of the fix of B1170 found it at cc548139. It needs ordinary faults (four together). Admitted: [witnesses](../witnesses.md#what-cant-be-detected).

It is what is left of [B1300](B1300-copy-that-missed-a-read-has-no-witness.md): here the primary does not run between the read and its going back, so it can leave no note.

## Cause

A serving primary believes only its own seal, since otherwise a replica's host could stop it. Nobody has its seal on that write.

## Fix

A serving primary now stops when a replica's node remembers a write that it lacks, as one that has just started does.

The old rule protected nothing. A replica's host could always stop a serving primary, by claiming another history; `LostWritesTest` now shows that. No other member's word counts.
The design with a sealed note of every version was therefore not built.

It costs the queries, and with three copies the writes, of a peer in that state, until its owner signs or the disk is back.
