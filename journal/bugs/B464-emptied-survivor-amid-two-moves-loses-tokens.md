# B464: tokens are lost if a data folder is lost amid two moves

- Status: open
- Promises: P81
- Tests: HastyMovesTest
- Kind: operations
- Symptom: If a peer is moved twice without waiting, and the copy that stays loses its `data/` meanwhile, its tokens can be lost though a former node has them.
- Workaround: Wait until both copies serve before the next move. Otherwise run `owner token`, and make the tokens again.

## How it showed

`TokenSimulation`, in a few runs of a hundred. It still checks in such runs that no revoked token comes back.

## Cause

A new primary takes the list of the last one, or one that it signed itself. If the last one never had the tokens, only an earlier copy has them, and that is not believed.

## Fix

None. It needs [the roll call](../token-simulation.md).
