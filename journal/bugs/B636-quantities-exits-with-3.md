# B636: `quantities` exits with 3 for a complete answer

- Status: open
- Promises: P96
- Tests: caveats/quantities_exits_with_3.py
- Kind: operations
- Symptom: `quantities` exits with 3 for a complete answer.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A member's part has unknown contents. The verdict is complete, and the exit code is 3. Shown in 3 of 3 runs; the control passes. Admitted: standard-rules.

## Cause

QueryCommand.java:78. Fix: exit with 0 as I3 says, or give it a code of its own in the interface.
