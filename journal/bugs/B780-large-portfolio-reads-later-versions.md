# B780: a portfolio that is asked in ranges reads a maker at a later version than it first did

- Status: mended
- Promises: P14, P145
- Tests: promises/large_portfolio_reads_later_versions.py, FirstVersionTest

## How it showed

An independent check of clients' requests under faults found it at a82eeb51. It needs an ordinary fault.

A large portfolio is asked while a maker's replies are lost for 6 s, and that maker is removing uncertified lines. Its disclosure log shows that the query read version 6, with 996 findings. The answer is complete at version 80, with 922, and true of that version. A small portfolio under the same fault keeps the first. Shown in 3 of 3 runs; the control passes.

## Cause

Each range was a new query, pinned only to the versions that had been reported.

## Fix

The ranges are one `Queries.Series`: they have one id and one `TriedRoutes`, and the copies keep their first versions until the last range is over. So each range is to the copies like a retry of the last. A range that loses its memory keeps the versions that it had heard of.
