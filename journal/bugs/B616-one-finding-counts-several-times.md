# B616: a portfolio counts one finding several times

- Status: mended
- Promises: P106, P143
- Tests: OneVerdictTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

One uncertified rivet is in 2,000 products. The portfolio has four rows for it, and `findings` is 4. Shown in 3 of 3 runs; the control passes. Admitted: standard-rules.

## Cause

Portfolio.java:192 continues a list over 8 KiB in further rows, and each is counted.

## Fix

A row that only continues a list of products is not counted, in the verdict or in a record.

Shown by `OneVerdictTest.aFindingWhoseProductsFillSeveralRowsCountsOnce`.
