# B815: a start that a bad setting stops has already raised the store's format

- Status: open
- Promises: P100
- Tests: operations/failed_start_locks_0_1_0_out.py
- Kind: operations
- Symptom: A start that a bad setting stops has already raised the store's format.

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault.

The first start on 0.1.0's folder fails, since `console.certificate` names no file. 0.1.0 can then no longer open the store. With another bad setting, it can. Shown in 3 of 3 runs; the control passes.

## Cause

Node.java:246 reads the console's files, and line 245 binds the clients' port, after the copies have been opened. Check both first, beside the identity providers. RestoreCommand.java:131 likewise opens a store before it refuses.
