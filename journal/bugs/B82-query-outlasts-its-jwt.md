# B82: a query outlasts its JWT

Status: open

## How it showed

A query gave its rows 17 s after its JWT had expired. This breaks P81, P82 of [the promises](../../docs/promise-list.md).

## Cause

`Gate` does not look at a JWT's expiry for requests that are under way.

## Fix

None has been made. The next thing to try: check it there.

## Test

`acceptance/cases/run.py B82` runs `security/request_outlasts_its_jwt.py`, which CI expects to fail.
