# B1058: a replica of three that is back from a cut gives a live token 401

- Status: open
- Promises: P81
- Tests: caveats/returning_replica_refuses_a_new_token.py
- Kind: operations
- Symptom: A token that was made while a replica was cut off can get 401 there for a moment after the cut heals.
- Workaround: Ask again.

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault.

A replica is cut from the primary, and a token is made. As the cut heals, the replica says "this peer has no such token". three-copies.md admits it. It also showed twice in random runs of moves and cuts. Shown in 3 of 3 runs; the control passes.

## Cause

`Gate.reachPrimary` (Gate.java:93) takes an answer on the replication lane for proof that the replica has the primary's tokens, which come on another lane. Give 503 until the list itself is confirmed.
