# B115: a dead origin's sites stay until their deadlines, and pass for load

- Status: mended
- Promises: P53, P55
- Tests: SiteLeaseTest

## How it showed

10 of 10 were still there 20 s after the origin was back. A runaway query on that idle node then got 429, and not `deadline`. This breaks P53, P55 of [the promises](../../acceptance/promises.md).

## Cause

`Sites` sends its fault into the lost link and never again, and counts failed sites, which `AdmissionQueue` takes for queries.

## Fix

Sites that have given up are left out of `peerlog_query_sites` and of what admission counts. They repeat their faults when the link to their origin is back, and the origin then finishes them.
A site that has not noticed its origin's death gives up when its lease runs out.

## Test

`SiteLeaseTest.aDeadOriginsSitesAreNoLoadAndGoWhenItIsBack`, which failed without the fix.

## Cost

One frame for each such site when a link comes back.

## Attempts to break it

A reviewer who did not write the fix reran the original case on real nodes. None of 10 sites was left, and a runaway query ended with `deadline`.
The test that replaces that case holds the engine's count. That `Workers` passes this count to admission is held by no test, and was seen only in that run.
