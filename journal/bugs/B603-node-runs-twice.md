# B603: a node that runs twice gives stale complete answers

- Status: open
- Promises: P12, P14
- Tests: caveats/node_runs_twice.py
- Kind: answer
- Symptom: A node that runs twice gives stale complete answers.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

A replica's folder is copied and started, while the original runs on, cut off. The clone confirms a write. The original answers `complete` without it. Shown in 3 of 3 runs; the control passes. Admitted: limits, B165.

## Cause

A node is known by its key alone. Partial fix: give each process an id, note a clean stop, and bind the folder to its machine and inode. A copied folder then counts as a new machine, whose roll call waits for the original. Whole fix: read leases.
