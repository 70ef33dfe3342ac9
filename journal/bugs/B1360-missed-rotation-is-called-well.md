# B1360: `peerlog status` calls a member well that has missed a whole rotation

- Status: open
- Promises: P108, P202
- Tests: operations/status_of_a_member_that_missed_a_rotation.py
- Kind: answer
- Symptom: If all of a peer's nodes are off from `authority rotate` until after `retire`, no other member links to them, and `peerlog status` says that all is well.
- Workaround: After a long absence, run an audit that needs another member.

## How it showed

An independent test of the fix of [B813](B813-status-calls-a-cut-off-member-well.md) found it. The two nodes start with their old directory, and pair. Every other member is `unreachable`.

## Cause

TLS fails before any directory is shown, so the nodes never hear of the new key. `/health` knows nothing of failed handshakes. They prove nothing about who refused, so a check would have to weigh them against the links that are up.
