# B897: a revoked token's waiting write is saved seconds later

- Status: open
- Promises: P81
- Tests: access/revoked_tokens_waiting_write_is_saved.py
- Kind: security
- Symptom: A revoked token's waiting write is saved seconds later.

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

While the owner's large upload is being saved, a loader removes a row of another relation. Its token is revoked, with 200. The request should end within a second. It gets 200 about 7 s later, on one core, and the row is gone. Shown in 3 of 3 runs; the control passes.

## Cause

WriteRoutes.java:63 can't stop a write that is only queued. Load.java:141 does the same for uploads and imports. Fix: drop a queued write when its request is interrupted, or confirm the revocation only once that token's writes have ended.
