# B800: a hash index file that is cut short halts the whole node

- Status: mended
- Promises: P10, P22
- Tests: ArchitectureTest, HashIndexTest

## How it showed

An independent test of storage found it at a82eeb51. It needs an ordinary fault.

Audit under the standard rules for 20 s, then halve the files in `hashed/` while audits go on. Expected: the file is dropped and built again. Got: the process halts with an `InternalError`. A lookup may notice first, so the case cuts each new file too. Shown in 3 of 3 runs; the control passes.

## Cause

compiled code delivers the error late, at HashIndexes.java:115, past the catch in HashIndex.java:152. `find` relies on the same kind of catch. Catch it around the worker's whole turn, or read without a mapping.

## Fix

[No file is mapped](../no-mappings.md), which `ArchitectureTest` enforces. A file is read into memory, or with a system call, so a cut one gives an ordinary exception. The case passed, with 8,156 right answers of 8,156.
