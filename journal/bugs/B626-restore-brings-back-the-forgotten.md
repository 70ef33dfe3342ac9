# B626: a restored backup brings forgotten versions back

- Status: mended
- Promises: P109
- Tests: LostWritesTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

Back up, `forget`, lose both stores, and restore. A rival reads the forgotten row with `as_of`, though both node folders survived. Shown in 3 of 3 runs; the control passes. Admitted: http-api.

## Cause

The order was kept only in the store.

## Fix

Each node notes the last order to forget in `Reached`, outside `data/`, and the primary applies it before an epoch opens. That holds also if the backup is older than the order's version.
