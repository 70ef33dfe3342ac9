# B114: on one core, a large ordered answer stalls other tokens' small ones

Status: open

## How it showed

While a million sorted rows were put out, another token's five-row ordered queries got 429 after their deadlines. This breaks P50, P53 of [the promises](../../docs/promise-list.md).

## Cause

`SummaryAnswer` runs on a virtual thread that never blocks, and one core means one carrier.

## Fix

None has been made. The next thing to try: use a platform thread for a large summary.

## Test

`acceptance/cases/run.py B114` runs `transport/one_core_summary_stalls_other_queries.py`, which CI expects to fail.
