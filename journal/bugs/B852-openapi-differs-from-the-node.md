# B852: `/openapi.json` forbids a form at `/explain`, and lacks 403 at seven routes

- Status: mended
- Promises: P95
- Tests: OpenApiTest

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

`/explain` takes a form, as http-api.md says, but its schema requires `query` and has neither `form` nor `parameters`, so a generated client can't ask that. `/query`, `/why`, `/explain`, `/forms`, `/saved-queries`, `/health` and `/authority` give a 403 that is not listed. Shown in 3 of 3 runs; the control passes.

## Cause

openapi.json is kept by hand, and only its routes and roles were checked.

## Fix

`/explain` takes a `Question`, and every route that needs a role lists 403. The test holds each new route to that.
