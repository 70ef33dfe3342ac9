# B603: a node that runs twice gives stale complete answers

- Status: open
- Promises: P12, P14
- Tests: caveats/cloned_machine_runs_twice.py
- Kind: answer
- Symptom: If a machine is cloned with its id and its network cards' addresses, or a copied folder's `last-run.txt` is deleted while the original runs, a process that is cut off can answer without writes that the other has confirmed. We know no fix that keeps the other promises.
- Workaround: Stop the old process first.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

A replica's folder is copied and started, while the original runs on, cut off. The clone confirms a write. The original answers `complete` without it. Shown in 3 of 3 runs; the control passes. Admitted: limits, B165.

## Cause

A node is known by its key alone.

## Fix

In part. A node's folder says where it last ran (`LastRun`). A copy does not start while the original holds its lock on the same machine. On another machine, a copy starts only on its operator's word. Those tests are listed with B165 and [B3462](B3462-copied-folder-starts-on-a-second-machine.md).

The rest [can't be mended](../../docs/limits.md#a-clone-beside-its-original) within the promises. To the primary and the clone, a cloned machine whose original is cut off is the same as a crash and a restart, after which writes must resume with no operator (P38). To the original it is the same as a dead primary, after which it must go on answering (P37). Read leases would mend it, and would end P37.

So the original can learn of the later write only from a node that it can reach. [Witnesses](../witnesses.md) are that way, and none helps while it is cut off from all who have seen the write.
