# B108: in a steady overload by one token, about 40% of the admitted queries miss

Status: open

## How it showed

On warm nodes with no fault, 2,361 queries got a late 429 and 3,393 completed. This breaks P49 of [the promises](../../docs/promise-list.md).

## Cause

By reading, cheap queries open `Window` with no bound, until sites are turned away for memory long after the first second. `AdmissionQueue` judges a waiting query only between 700 and 850 ms.

## Fix

None has been made. The next thing to try: make admission fail closed, as for B109.

## Test

`acceptance/cases/run.py B108` runs `overload/overload_by_one_token.py`, which CI expects to fail.
