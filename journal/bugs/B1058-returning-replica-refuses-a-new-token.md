# B1058: a replica of three that is back from a cut gives a live token 401

- Status: mended
- Promises: P81
- Tests: SecondReplicaTokensTest, caveats/returning_replica_refuses_a_new_token.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault.

A replica is cut from the primary, and a token is made. As the cut heals, the replica says "this peer has no such token". three-copies.md admits it. It also showed twice in random runs of moves and cuts. Shown in 3 of 3 runs; the control passes.

## Cause

`Gate.reachPrimary` (Gate.java:93) takes an answer on the replication lane for proof that the replica has the primary's tokens, which come on another lane. Give 503 until the list itself is confirmed.

## Fix

Before it refuses a token that it does not know, a replica of three fetches the primary's list itself (`ListRefresh`), and gives 503 if that takes 2 s. Requests that come together share one fetch.
