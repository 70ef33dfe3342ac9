# B99: a query whose own peer's version is swept under it gets no verdict

- Status: mended
- Promises: P21, P36
- Tests: SweptVersionTest

## How it showed

The stream ended without a verdict, or the client got 503 from a copy that was serving.

## Cause

A read of a swept version fails as an unavailable copy does, and the coordinator took that to mean that its own copy had stopped.

## Fix

If the origin's copy still serves, the query starts over. The next attempt asks for the same version, and ends with `version_gone`.

## Test

`SweptVersionTest` failed on the old engine. `versions/version_swept_in_mid_query_gives_no_verdict.py` passes unchanged.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix swept both peers' versions at each of a query's first ten steps, in the engine's harness, for four shapes of query: plain, with `as_of`, and with a lost link.
All 120 runs had a verdict within two seconds, which was the right answer or `version_gone`.
