# B3103: replacing a lost replica of three refuses writes for half a second

- Status: mended
- Promises: P129
- Tests: forms/replacing_a_lost_replica_refuses_writes.py, ThreeCopiesTest

## How it showed

An independent test found it on real nodes of 55954b78. A peer has three copies, and is written every 5 ms. While a lost replica is replaced, every write gets 503 for half a second.

## Cause

A new placement ends the epoch. The writes under way were failed, and new ones refused until the roll call had ended. Its first question was often lost at a replica that had yet to get the directory.

## Fix

If a copy that was in step leaves for a new placement, the primary holds its writes for up to 3 s (`HeldWrites`), and hands them to its successor. One that was already logged is acknowledged once a replica shows a log with its very place. The roll call asks again as soon as a partner knocks.
Holding only new writes would not have done: at that rate, a write is often under way.

A write that must be refused after all gets its 503 up to 3 s later. A write that is amid its parts is still refused, and so can be a query at a replica that has the new placement before the primary.
`noWriteIsRefusedWhileALostReplicaIsReplaced` shows it, in 500 orders of frames, writes and directories.
