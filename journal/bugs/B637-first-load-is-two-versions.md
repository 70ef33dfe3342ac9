# B637: a first load is two versions

- Status: open
- Promises: P6, P99
- Tests: caveats/first_load_is_two_versions.py
- Kind: operations
- Symptom: A first load is two versions.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

One `sync` at a new peer ends at version 2. Version 1 has the rules and no facts. Shown in 3 of 3 runs; the control passes. Admitted: tutorial.

## Cause

EmptyPeer.java installs the rules as a write of their own. Fix: let the large write carry them.
