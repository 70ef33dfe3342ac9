# B3039: `cluster init --twins` puts a third peer on a twin, unless every node is named

- Status: open
- Promises: P393
- Tests: operator/twins_are_given_a_third_peer.py
- Kind: operations
- Symptom: `cluster init --twins` puts a third peer on a twin, unless every node is named.

## How it showed

An independent test of saved data and the operator's tools found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps.** `cluster init` with four peers and `--twins 0:3`.
- **Result.** It succeeds, and the third peer is on `n2` and `n3`. By the rule in membership.md and in `TwinLoads.follow`, `n0` and `n3` are then no twins. Nothing says so.
- **Cause.** `ClusterInit.nodesOf` gives a node that is not named the next node as its replica's, even if that is a twin.
- **Fix.** Let the nodes that are not named form a ring of their own, and refuse a list that leaves only one.
- **Seen:** 3 of 3 runs. With `--twins 0:3,1:2` both pairs are twins.
