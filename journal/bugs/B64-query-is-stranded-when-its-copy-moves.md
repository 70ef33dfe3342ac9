# B64: a query whose copy was moved away spun until its deadline, and blamed a healthy peer

- Status: mended
- Promises: P33, P36
- Tests: MovedCopyTest

## How it showed
The other copy could answer after 5 s, but the query ended after 46 s with another peer "unreachable".

## Cause
The coordinator retried whenever a site did not know the origin, even when its own directory no longer put the origin there.

## Fix
In that case it ends as when its copy stops, so the client fails over.

## Test
`MovedCopyTest.aQueryWhoseCopyIsMovedAwayEndsAtOnceAndBlamesNobodyElse` had no verdict without the fix. The case `operator/query_is_stranded_when_its_copy_moves` passes.

## Cost
None.

## Attempts to break it
A reviewer who did not write the fix read it, and reran the first case together with the fixes to replication. It passed. No other attack was run.
