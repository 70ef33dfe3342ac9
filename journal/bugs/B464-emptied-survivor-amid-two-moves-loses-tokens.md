# B464: tokens are lost if a data folder goes back amid two moves

- Status: open
- Promises: P81
- Tests: HastyMovesTest
- Kind: operations
- Symptom: If the primary is moved twice without waiting, and the copy that stays loses `data/` meanwhile, tokens can be lost though a former node has them. Revocations are kept.
- Workaround: Wait until both copies serve before each move. Otherwise run `owner token`, and make the tokens again.

## How it showed

`TokenSimulation`, when losses amid two moves are not excused: in 4 of 1,200 seeds. [B530](B530-spare-list-is-not-used.md) and [B531](B531-earlier-replica-is-not-asked.md) were the common forms. No revoked token came back in any.

## Cause

In seeds 709, 715 and 952, a primary's data goes back to its time as a replica, just as it becomes a replica again. The old list that it then finds passes for its latest, so it does not hand on the one that its own former replica gives back.
In seed 899, an emptied former primary is two terms behind. Only the last primary asks its former replicas.

## Fix

In part. A primary deletes the list of its time as a replica from its own folder, and marks its takeover there. So a list in the data folder alone, beside that mark, is left over, and is ignored. Seeds 709, 715 and 952 now pass.

Seed 899 does not. To mend it, each signed list needs [a stamp and a counter](../token-simulation.md), so that its age is a fact.

## The attempt

Every former primary that is now the replica asked its former replicas, as the last one does. Seed 899 then passed, but seed 409, which passes without it, lost a token: 1 of 1,200 seeds still failed. Why was not traced, and it was not kept.
