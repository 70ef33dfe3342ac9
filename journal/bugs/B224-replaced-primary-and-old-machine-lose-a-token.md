# B224: a token is lost if the replica's whole machine goes back while the primary's is replaced

- Status: open
- Promises: P81
- Tests: operator/replaced_primary_and_old_machine_lose_a_token.py
- Kind: security
- Symptom: If the primary's machine is replaced while the replica's whole machine goes back in time, the tokens that were made since that time are lost. All are lost if the primary's machine is gone for good and the replica loses `data/`. Revocations are kept.
- Workaround: Make those tokens again. To avoid it, move the primary to another node before you remove the old one.

## How it showed

It is what the fix of [B214](B214-replaced-primary-and-old-disk-lose-a-token.md) leaves. The replica's own folder goes back together with its data, and the tokens that were made since then get 401. Revocations are kept. This breaks P81 of [the promises](../../acceptance/promises.md).

Three more forms were mended as [B530](B530-spare-list-is-not-used.md).

## Cause

Only the dismissed machine has those tokens, and its key may have been stolen.

## Fix

None. The attempt in B214 does not reach this form, as the case shows. If the replaced machine is dead, both copies of the tokens are gone and no fix is possible.
If it runs, its word alone can't be taken: an honest machine beside an old replica says just what a thief with a new token says beside a current one (`KeyringsTest.aDismissedPrimarysKeyMakesNoToken`).

One design is left, and was not built. The replica would countersign each list, and the dismissed primary would show it that receipt, which a thief can't forge. It needs a new message and a new file.
It would still lose the tokens if the farewell reached the new primary before the replica, or the owner signed first, since a successor takes the tokens over only once.

If the primary is signed off and the replica has lost `data/`, the replica's own folder may still have the last list. But it looks just like a saved folder's old one, and no machine is left to say which of its tokens are revoked, so it is not taken.

## Test

`operator/replaced_primary_and_old_machine_lose_a_token.py` is expected to fail.

## Cost

None.
