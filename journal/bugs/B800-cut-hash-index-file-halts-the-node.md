# B800: a hash index file that is cut short halts the whole node

- Status: open
- Promises: P10, P22
- Tests: storage/cut_hash_index_file_halts_the_node.py
- Kind: crash
- Symptom: A hash index file that is cut short halts the whole node.

## How it showed

An independent test of storage found it at a82eeb51. It needs an ordinary fault.

Audit under the standard rules for 20 s, then halve the files in `hashed/` while audits go on. Expected: the file is dropped and built again. Got: the process halts with an `InternalError`. A lookup may notice first, so the case cuts each new file too. Shown in 3 of 3 runs; the control passes.

## Cause

compiled code delivers the error late, at HashIndexes.java:115, past the catch in HashIndex.java:152. `find` relies on the same kind of catch. Catch it around the worker's whole turn, or read without a mapping.
