# B780: a portfolio that is asked in ranges reads a maker at a later version than it first did

- Status: open
- Promises: P14, P145
- Tests: promises/large_portfolio_reads_later_versions.py
- Kind: answer
- Symptom: A portfolio that is asked in ranges reads a maker at a later version than it first did.

## How it showed

An independent check of clients' requests under faults found it at a82eeb51. It needs an ordinary fault.

A large portfolio is asked while a maker's replies are lost for 6 s, and that maker is removing uncertified lines. Its disclosure log shows that the query read version 6, with 996 findings. The answer is complete at version 80, with 922, and true of that version. A small portfolio under the same fault keeps the first. Shown in 3 of 3 runs; the control passes.

## Cause

SlicedPortfolio.java:112 asks each range as a new query, pinned only to reported versions, so the copies' kept versions go unused. Line 226 drops even the reported ones. Keep one query id and its `TriedRoutes` across the ranges.
