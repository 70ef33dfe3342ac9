# B3039: `cluster init --twins` puts a third peer on a twin, unless every node is named

- Status: mended
- Promises: P393
- Tests: operator/twins_are_given_a_third_peer.py, ClusterInitTest

## How it showed

An independent test found it on real nodes of 55954b78. With four peers, `--twins 0:3` puts the third peer's replica on node 3, so that the pair are no twins.

## Cause

A node that was not named got the next node as its replica's, even if that was a twin.

## Fix

The nodes that are not named form a ring of their own. A list that leaves only one, with a peer, is refused. `twinsHoldEachOthersReplicas` had held the old placement, and now holds this.
