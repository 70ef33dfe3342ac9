# B891: `Peerlog-Role: auditor` does not stop a loader's token from writing

- Status: mended
- Promises: P82, P95
- Tests: access/loader_ignores_the_auditor_header.py

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

`POST /facts` with a loader's token and that header gets 200, and removes a row. The uploads and `/import` let it in too. `/openapi.json` says that with the header "any token has only an auditor's rights". Shown in 3 of 3 runs; the control passes.

## Cause

`Gate` lowered only an owner's role, and otherwise ignored the header.

## Fix

With the header, any token gets 403 on a route that an auditor may not use.
