# B897: a revoked token's waiting write is saved seconds later

- Status: mended
- Promises: P81
- Tests: RevokedWritesTest, access/revoked_tokens_waiting_write_is_saved.py

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

While the owner's large upload is being saved, a loader removes a row of another relation. Its token is revoked, with 200. The request should end within a second. It gets 200 about 7 s later, on one core, and the row is gone. Shown in 3 of 3 runs; the control passes.

## Cause

Nothing could stop a write once it was queued.

## Fix

Every change goes through `OpenWrites` at the gate. A revocation withdraws the token's queued writes, and is confirmed only when those that have begun have ended. [The decision](../ending-rights.md) has the options and the costs.
