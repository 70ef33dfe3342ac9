# B636: `quantities` exits with 3 for a complete answer

- Status: mended
- Promises: P96
- Tests: StoredUnitsTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A member's part has unknown contents. The verdict is complete, and the exit code is 3. Shown in 3 of 3 runs; the control passes. Admitted: standard-rules.

## Cause

QueryCommand.java:78.

## Fix

A complete answer that lacks a total exits with 6.

Shown by `StoredUnitsTest.twoBuyersOfOnePartInDifferentUnitsGetNoTotal`.
