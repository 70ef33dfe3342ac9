# B846: Python brings the owner's token to a removed node, in spite of the latest `ca.pem`

- Status: mended
- Promises: P113, P84
- Tests: clients/python_trusts_a_removed_node.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault.

B201's steps. A node renews its certificate, the authority's folder is restored from before that, and the peer is removed. With the new `ca.pem`, the command line refuses the node. Python sends it the whole token and the rows. Shown in 3 of 3 runs; the control passes.

## Cause

python/peerlog/_connect.py:64 reads only the revocation list, and not the `revoked-key` lines that mended B201. Check the node's key against them after the handshake, as TrustFile.java does. membership.md warns only users of `curl`.

## Fix

`_trust.py` checks the node's key against the revoked ones at each handshake.
