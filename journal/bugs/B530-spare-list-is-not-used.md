# B530: tokens were lost though the survivor's own folder had their list

- Status: mended
- Promises: P81
- Tests: KeyringsTest, HastyMovesTest, operator/replaced_primary_and_restored_replica_lose_all_tokens.py

## How it showed

As forms of [B224](B224-replaced-primary-and-old-machine-lose-a-token.md) and [B464](B464-emptied-survivor-amid-two-moves-loses-tokens.md). The primary is replaced or moved, and the copy that stays loses `data/`, or that goes back to an earlier primary's time.

## Cause

The list in the node's folder stood in only for a damaged one, or an earlier one by the same signer. And a replica that became the primary deleted it while only its own `data/` had the tokens.

## Fix

It stands in for any signer's list that it wholly contains. If `data/` has none, it is offered as a *spare*. A new primary takes a spare only from a former primary that it believes and has waited for, since a saved folder's list may lack any revocation.
An earlier primary's spare waits for the owner, as its ordinary list would, if it has a token that would otherwise be lost. A new primary keeps its spare until the replica has its list.

Two designs were rejected. If the replica judged the spare, it could send one just before it learnt that the signer was signed off. And an empty farewell from a primary that has revoked nothing would let a copied machine answer in its original's place.

## Cost

No key is believed that was not believed before. A replica with a spare sends two lists until it has heard its primary.
