# B892: a token's read-only form revokes tokens at a replica

- Status: mended
- Promises: P82, P81
- Tests: RevokingFormTest, access/read_only_token_revokes.py

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

`DELETE /tokens/ID` goes to the replica, with the read-only form of an owner's token. The reply is 503, but the replica now gives that token 401, also after a restart. The primary still takes it. Shown in 3 of 3 runs; the control passes. With three copies, each replica's host is sent that form.

## Cause

`Gate` refused the read-only form only at the primary, so that `token revoke` could reach a cut-off replica.

## Fix

A replica answers that form with 421, as for any change. The command sends the token's `RevokingForm`, which the read-only form does not give. [The decision](../ending-rights.md) has the options and the costs.
