# B99: a query whose own peer's version is swept under it gets no verdict

Status: open

## How it showed

The stream ended, or got 503, at a copy that was serving. This breaks P21, P36 of [the promises](../../docs/promise-list.md).

## Cause

`PeerContext` reports `COPY_UNAVAILABLE`, which `QueryCoordinator` takes for a stopped origin.

## Fix

None has been made. The next thing to try: retry if the origin's copy still serves.

## Test

`acceptance/cases/run.py B99` runs `versions/version_swept_in_mid_query_gives_no_verdict.py`, which CI expects to fail.
