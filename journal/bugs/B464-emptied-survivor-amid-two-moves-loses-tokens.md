# B464: tokens are lost if a data folder goes back amid two moves

- Status: open
- Promises: P81
- Tests: HastyMovesTest
- Kind: operations
- Symptom: If a peer is moved while the `data/` of the copy that stays goes back to before an earlier move, tokens can be lost though a former node has them. Rarely, so can they if that folder is lost amid moves that do not wait for each other. Revocations are kept.
- Workaround: Wait until both copies serve before each move. Otherwise run `owner token`, and make the tokens again.

## How it showed

`TokenSimulation`, when losses amid two moves are not excused: in 4 of 1,200 seeds. [B530](B530-spare-list-is-not-used.md) and [B531](B531-earlier-replica-is-not-asked.md) were the common forms. No revoked token came back in any.

## Cause

In seeds 709, 715 and 952, a primary's data goes back to its time as a replica, just as it becomes a replica again. The old list that it then finds passes for its latest, so it does not hand on the one that its own former replica gives back.
In seed 899, an emptied former primary is two terms behind. Only the last primary asks its former replicas.

## Fix

None. Each signed list needs [a stamp and a counter](../token-simulation.md), so that its age is a fact.
