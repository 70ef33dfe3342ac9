# B398: with three copies, a local query waits while its node is cut off from another

- Status: mended
- Promises: P34, P52
- Tests: ReplicaReadsTest

## How it showed

In every run of the promise check's `three-copies` whose violations we read, as with seeds 5206, 920105 and 920106. The last two had 27 such refusals, 15 of them at the peer's primary. No row was wrong.

## Cause

A route turns from a silent primary to its replicas, and a site waited until every replica on its node that the route used was confirmed, needed or not.
A replica that is behind waits for its primary until the link is lost, or for two seconds.

## Fix

The origin's first site does not wait. If it reaches such a replica too soon, the query starts again, and that attempt waits.
