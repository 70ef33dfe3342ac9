# B824: `peerlog status` turns to "All is well" the moment a token expires

- Status: mended
- Promises: P108, P202
- Tests: HealthChecksTest, operations/status_turns_well_when_a_token_expires.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

While the only loader's token is about to expire, `status` gives `token_expiring`. Once it has expired, and so no load can succeed, `status` exits with 0. Nothing tells of it until `feed_stopped`, four days later. Shown in 3 of 3 runs; the control passes.

## Cause

HealthChecks.java:136 looks only at live tokens, where certificates are reported after their end too. Keep naming a token that has lately expired, until it is replaced or revoked.

## Fix

A token is named until 14 days after its end, unless it is replaced or revoked.
