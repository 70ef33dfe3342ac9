# B3460: a lost write goes unseen, though other members' nodes ran throughout

- Status: mended
- Promises: P1, P7, P14, P318
- Tests: files/idle_members_do_not_witness_a_write.py, storage/second_volume_shows_a_lost_write.py, FixedWitnessesTest

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. It is the part of [B1571](B1571-two-snapshots-use-numbers-again.md) that has a fix.
A peer acknowledges a write, and ten seconds later both its machines go back to snapshots. Another member then gets a complete answer without the write.
With the shipped unit or container, turning the two data volumes back was enough.

## Cause

A copy left a note only with a node that read it. The unit and the container kept the node's own notes on the data's volume.

## Fix

Each copy [tells two other nodes, and a folder on a second volume](../witnesses.md#fixed-witnesses), within a second of each write. No write waits for that.
It costs a few small frames a second while a peer is written. Those nodes learn its version.
