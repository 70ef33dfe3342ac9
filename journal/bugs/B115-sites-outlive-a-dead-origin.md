# B115: a dead origin's sites stay until their deadlines, and pass for load

Status: open

## How it showed

10 of 10 were still there 20 s after the origin was back. A runaway query on that idle node then got 429, and not `deadline`. This breaks P53, P55 of [the promises](../../docs/promise-list.md).

## Cause

`Sites` sends its fault into the lost link and never again, and counts failed sites, which `AdmissionQueue` takes for queries.

## Fix

None has been made. The next thing to try: leave failed sites out of the count, and repeat their faults when the link is back.

## Test

`acceptance/cases/run.py B115` runs `transport/sites_outlive_killed_origin.py`, which CI expects to fail.
