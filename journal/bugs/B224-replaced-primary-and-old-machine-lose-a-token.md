# B224: a token is lost if the replica's whole machine goes back while the primary's is replaced

- Status: open
- Promises: P81
- Tests: operator/replaced_primary_and_old_machine_lose_a_token.py, operator/replaced_primary_and_restored_replica_lose_all_tokens.py
- Kind: security
- Symptom: If the primary's machine is replaced while the replica's whole machine goes back in time, the tokens that were made since that time are lost. They can all be lost if the replica's `data/` is restored from a backup, lacks its list of tokens, or is from before the primary's last change of key. Revocations are kept.
- Workaround: Make those tokens again. To avoid it, move the primary to another node before you remove the old one.

## How it showed

It is what the fix of [B214](B214-replaced-primary-and-old-disk-lose-a-token.md) leaves. The replica's own folder goes back together with its data, and the tokens that were made since then get 401. Revocations are kept. This breaks P81 of [the promises](../../acceptance/promises.md).

A tester found three more forms, in which the replica's own folder has the current list and it is not used: `data/` is lost and restored from a backup; only `data/tokens/PEER.json.signed` is missing; or `data/` goes back to before the primary's last change of key. The token gets 401 each time.

## Cause

Only the dismissed machine has those tokens, and its key may have been stolen.
In the three further forms, the second list stands in only if `data/` has a list too, which is damaged or by the same signer.

## Fix

None. The attempt in B214 does not reach this form, as the case shows. If the replaced machine is dead, both copies of the tokens are gone and no fix is possible.
If it runs, its word alone can't be taken: an honest machine beside an old replica says just what a thief with a new token says beside a current one (`KeyringsTest.aDismissedPrimarysKeyMakesNoToken`).

One design is left, and was not built. The replica would countersign each list, and the dismissed primary would show it that receipt, which a thief can't forge. It needs a new message and a new file.
It would still lose the tokens if the farewell reached the new primary before the replica, or the owner signed first, since a successor takes the tokens over only once.

Nothing was tried for the three further forms. The second list must not simply stand in for a missing one: by the code, a machine that is rebuilt from a saved folder would then hand over an old list and undo revocations.

## Test

`operator/replaced_primary_and_old_machine_lose_a_token.py` and `operator/replaced_primary_and_restored_replica_lose_all_tokens.py` are expected to fail.

## Cost

None.
