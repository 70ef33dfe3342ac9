# B852: `/openapi.json` forbids a form at `/explain`, and lacks 403 at seven routes

- Status: open
- Promises: P95
- Tests: clients/openapi_differs_from_the_node.py
- Kind: operations
- Symptom: `/openapi.json` forbids a form at `/explain`, and lacks 403 at seven routes.

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

`/explain` takes a form, as http-api.md says, but its schema requires `query` and has neither `form` nor `parameters`, so a generated client can't ask that. `/query`, `/why`, `/explain`, `/forms`, `/saved-queries`, `/health` and `/authority` give a 403 that is not listed. Shown in 3 of 3 runs; the control passes.

## Cause

server/src/main/resources/openapi.json is kept by hand. Use `Question` for `/explain`, and list 403 wherever a role is needed.
