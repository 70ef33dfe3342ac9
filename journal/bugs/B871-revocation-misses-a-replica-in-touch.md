# B871: after a new key beside a replica that is down, a revocation misses the running replica

- Status: mended
- Promises: P81, P114, P194
- Tests: membership/revocation_misses_a_replica_in_touch.py

## How it showed

An independent test of moves and keys found it at a82eeb51. It needs an ordinary fault.

Of three copies, kill a replica, change the primary's key, and revoke a token. By three-copies.md, after the 503 every copy in touch with the primary refuses it. The running replica goes on answering it. Writes and new tokens stop too, and the status names no node or command. Shown in 3 of 3 runs; the control passes.

## Cause

In a new term the primary sends no list until it has seen both replicas'.

## Fix

Meanwhile `RevocationRelay` sends the replicas its signed revocations, which are safe to take at any time. Writes and new tokens still wait for the roll call. [The decision](../ending-rights.md) has the options and the costs.
