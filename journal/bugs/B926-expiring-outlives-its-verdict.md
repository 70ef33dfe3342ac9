# B926: `expiring` computes on after its verdict, and retries can kill the node

- Status: mended
- Promises: P53, P54, P55, P90
- Tests: stress/expiring_outlives_its_verdict.py

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

A peer with one dated rule asks `expiring`, for 250,000 parts and 3,650 days. After the verdict `deadline`, a thread keeps its core and tables. Shown in 3 of 3 runs; the control passes. With `--retry`, under ten requests in a row killed the node in 2 of 3 runs; in the third it called itself stuck.

## Cause

Foresight.java:59 judges every part on every day, inside `summary.cursor` (SummaryAnswer.java:178), which heeds no cancellation. Test for it there, and close the account only when the thread ends.

## Fix

Judging, looking ahead and climbing spend fuel, and `SummaryAnswer` ends them once the request is cancelled or late.
