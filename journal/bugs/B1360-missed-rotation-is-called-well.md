# B1360: `peerlog status` calls a member well that has missed a whole rotation

- Status: mended
- Promises: P108, P202
- Tests: HealthChecksTest, operations/status_of_a_member_that_missed_a_rotation.py

## How it showed

An independent test of the fix of [B813](B813-status-calls-a-cut-off-member-well.md) found it. The two nodes start with their old directory, and pair. Every other member is `unreachable`.

## Cause

TLS fails before any directory is shown, so the nodes never hear of the new key. `/health` knows nothing of failed handshakes. They prove nothing about who refused, so a check would have to weigh them against the links that are up.

## Fix

`/health` has the problem `cut_off`. It counts the nodes that hold only other members' peers, and appears if every link to them has failed, or more are refused than are up. So it also shows a firewall, and one member that refuses can't raise it beside others that link.
