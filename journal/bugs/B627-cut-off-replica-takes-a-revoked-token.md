# B627: a cut-off replica of three takes a revoked token

- Status: mended
- Promises: P81, P110
- Tests: caveats/cut_off_replica_takes_a_revoked_token.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

One replica is cut from the primary only. The revocation gets 503, and two copies refuse the token. The third goes on answering it, though it asks the other replica before each read. Shown in 3 of 3 runs; the control passes. Admitted: three-copies.

## Cause

Replicas heard of tokens only from the primary.

## Fix

`RevocationRelay` has a replica pass the primary's signed revocations to the other, at once and whenever their link comes back. [The decision](../ending-rights.md) has the options and the costs.
