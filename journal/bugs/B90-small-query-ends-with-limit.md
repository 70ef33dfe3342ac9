# B90: small queries end with `limit` on idle nodes

Status: open

## How it showed

A continuation whose first row had 250 bytes and 20,000 matches always gave `limit`. So did the first query to 60 peers on one node, each with 1,000 facts written as rules. This breaks P27, P50 of [the promises](../../docs/promise-list.md).

## Cause

One expansion's joined answers pass 4 MiB in one batch (`Reporter`), and all the plans for one batch are made in one slice (`SliceFuel`).

## Fix

None has been made. The next thing to try: start a new batch when one is full, and apply the limit on steps to each plan.

## Test

`acceptance/cases/run.py B90` runs `engine/small_answer_ends_with_limit.py`, which CI expects to fail.
