# B172: a primary whose whole folder goes back during a move of its replica undoes a revocation

- Status: mended
- Promises: P81
- Tests: KeyringsTest, operator/old_machine_undoes_a_revocation.py, operator/old_machine_becomes_the_replica.py, operator/farewell_passed_on_without_tokens.py, operator/new_owners_move_undoes_a_revocation.py, operator/old_data_loses_a_token_in_a_move.py

## How it showed

The author of the fix for [B154](B154-move-beside-an-old-disk.md) saw that it leaves this case. A token is revoked, the replica is moved, and the primary's whole folder goes back in time before the new replica has its list. The token then works again. This breaks P81 of [the promises](../../acceptance/promises.md).

## Cause

Only the former replica still knows of the revocation, and it hands over its place in the log, but not its tokens.

## Fix

A replica keeps the last list that its primary signed, and its host can't forge one. So a primary that starts takes that list back from each replica that has left since its folder was last known to be current, and takes no token until it has (`FormerReplicas`).
That time is in the node's folder, so it goes back with a snapshot. A primary that runs through a move advances it, and does not wait for that replica.

A former replica gives the list only to the key that signed it. One that has been dismissed sends it with its [farewell](B174-returning-peer-never-serves.md). One that the owner has signed off is not waited for.

## Test

`KeyringsTest.norDoesAnOldMachine`, `notEvenOneFromBeforeAnEarlierMove` and `norOneWhoseFormerReplicaHasBeenDismissed` fail without the fix. The first was the expected failure. It now turns back the whole folder, and not two of its files, and its placement lists the former replica, as a real one does.
`aFormerReplicasHostCanNeitherMakeNorRevokeAToken` holds the fix to P89. `operator/old_machine_undoes_a_revocation.py` moves and replaces a replica on real nodes. Without the fix, the revoked token got a complete answer there.

## Cost

**Wire:** version 15, in which the answer about revocations may carry a list. **Disk:** `tokens/PEER.json.heard` is new.
A primary that was down when its replica was moved answers 503 to all that needs a token, until the former replica has answered or is signed off. Its queries and writes already waited for that.

A former replica's host that gives back an older list, or none, is then [the only source](../limits-without-a-fix.md). A list that the primary signed with a key that it has since changed is not taken.

## Attempts to break it

A tester ran these on real nodes. The fix held for a plain move of the replica, and for a dismissed replica that reached the primary.
A dismissed replica that ran brought back no token after `--drop-tokens`, and no revoked one after both copies had lost `data/tokens/`.

Four variations broke it, each at least twice:

- One placement made the newcomer the primary and the old primary its replica. The revoked token wrote.
- The dismissed replica reached the new replica, and was cut off from the primary. The revoked token wrote until the cut ended.
- A new owner's folder signed the move. The revoked token made an owner's token.
- The primary heard of the move, and then only its `data/` went back. A token that had been made was lost, though the former replica ran.

After the second fix, a tester turned back the primary's whole folder on real nodes while it became the replica of a new node, and while a new owner moved its replica. The revoked token stayed revoked, and a new token worked.

## What the first fix left

A tester broke it in four ways on real nodes. The revoked token wrote in the first three, and an acknowledged token got 401 in the fourth.

| how it showed | cause | fix | test in `KeyringsTest`, and case in `operator/` |
|---|---|---|---|
| The old machine became the replica of a new primary. | Only a primary asked. | A replica that was the last primary asks too, and offers no list until then. | `anOldMachineThatBecomesTheReplicaHandsOnNoOldList`, `old_machine_becomes_the_replica.py` |
| The dismissed replica reached only the new one. | That one passed the farewell on without the list, and the copies got in step. | A newcomer acts on a former replica's farewell only once its own tokens are current. | `aNewReplicaPassesNoFarewellOnBeforeItsPrimaryIsCurrent`, `farewell_passed_on_without_tokens.py` |
| A new owner signed the move. | That placement lists no former copy. | The mark names the partner of its time, which is asked whether it is listed or not. | `anOldMachineUndoesNoRevocationAfterANewOwnersMove`, `norIfThatOwnersMoveReplacesTheReplica`, `new_owners_move_undoes_a_revocation.py` |
| Only `data/` went back, before the new replica had the list. | The mark in the node's folder had advanced, and did not go back with the tokens. | The mark that advances at once is in `data/`. The other one advances when the partner has confirmed the list. | `aTokenIsKeptIfDataGoesBackBeforeTheNewReplicaHasIt`, `old_data_loses_a_token_in_a_move.py` |

A mark whose time is later than the placement in force is by a former owner's clock, and that time does not count, as in [B197](B197-earlier-takeover-passes-for-this-one.md). The new owner's test shows that too. Each of these tests fails without its fix.

**Disk:** `tokens/PEER.json.heard` also has a key, and is in `data/` as well. A dismissed replica that reaches only the new one no longer lets a restarted primary serve: it must reach the primary, or be signed off.
