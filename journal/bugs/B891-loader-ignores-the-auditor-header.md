# B891: `Peerlog-Role: auditor` does not stop a loader's token from writing

- Status: open
- Promises: P82, P95
- Tests: access/loader_ignores_the_auditor_header.py
- Kind: security
- Symptom: `Peerlog-Role: auditor` does not stop a loader's token from writing.

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

`POST /facts` with a loader's token and that header gets 200, and removes a row. The uploads and `/import` let it in too. `/openapi.json` says that with the header "any token has only an auditor's rights". Shown in 3 of 3 runs; the control passes.

## Cause

Gate.java:173 lowers only an owner's role, and otherwise ignores the header. Fix: give 403 to a loader that sends it, except where any role is let in.
