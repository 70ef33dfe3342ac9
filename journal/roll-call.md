# The roll call

Moves rest on one invariant: **a store that bears a placement's stamp has every write acknowledged under earlier placements, and no copy still serves under those.**
`Roll` has the rule, and [Membership](../docs/membership.md#the-roll-call) what operators see of it.

## The problem

Thirteen bugs of one family had been patched one at a time, and most patches left another. At 8997f7a2, [B236, B243, B244, B245 and B247](bugs) each gave a complete answer without an acknowledged write, on real nodes.
A copy inferred that its folder was current from keys, times and lists in four places: its own record, its partner's, the owner's folder and the authority's. Each can be restored or copied by itself, and missing evidence counted as a yes.

## The options

| option | what it does | outcome |
|---|---|---|
| More special cases (13a87168) | A copy that starts with a new key waits for the old one, and the authority remembers a removed peer's newcomer. 42 lines. | Closed four of the five, and not B247. |
| The roll call beside the old checks (4a403a6e) | It could cause a wait, but no loss. | Closed all five. But the old checks would hide any fault in it from a simulation. |
| **The roll call alone** (fb8620c2) | `Holders`, `Machine`, `Handover`, two messages and most of `CopyRecord` go. | Chosen. |
| A witness, or a Raft library | Not built. | Each needs a third node, and Raft assumes that no disk goes back, so it would need a roll call too. A safe read would cost a round trip at each of an audit's eight hops. |

The design was first searched in a model of four machines, with up to three moves. The code takes its rule whole, with these differences.

- **The stamp hashes the signed text, not the signature.** Anyone can alter an ECDSA signature and keep it valid. The authority refuses a placement that has been in force before, since an old folder has its stamp.
- **Only the earlier placements are the authority's word.** The present one's stamp, keys and words come from the owner's signature.
- **A serving copy does not ask a newcomer,** which can't be serving under an earlier placement. So it is stamped before the new machine runs, and may then restart with no signature.
- **If neither copy serves, only the primary calls.** A serving replica calls for itself, and tells the primary. The price is that a primary which can't reach a former copy gets no help from a replica that is not serving.
- **One key needs one answer.** The second round only makes several answers hold at one instant. I first meant to skip it for whoever answered last, which is wrong: that answer may have been given first, and been slow.
- **A peer that has never moved needs no stamp.** Otherwise founding, a backup of 8997f7a2 and damaged metadata would each need a signature. So if the authority loses a history and the owner's folder is lost too, nothing shows that the peer has moved.
- **`--survivor-is-complete` stays,** as the override of the authority's refusals, which also guard tokens. Nodes act only on `--go-on-from`.
- **`restore` leaves out a stamp that the directory does not know,** so that a backup can still be opened in a trial cluster.

## What was wrong at first

1. **A gap in the history let a serving copy skip its partner,** which could be serving under a forgotten placement. The simulation broke the invariant in 3 seeds of 300. No write was lost.
2. **A restored authority can lose its last placement, and not only its first.** The model leaves forked directories out. The first code went by the partner's known stamp if its own was unknown, and let any earlier `--former-is-off` excuse the gap. Either skips a machine that is still serving.
   I found this by reading, as did a tester on real nodes, and `MovesTest.aPlacementThatARestoredAuthorityHasLostIsNotSkipped` then showed it. An unknown stamp now counts as the newer unless the history has been cut short, and only the present placement's word excuses it.
3. **A store that was set aside kept its stamp,** and had it again once it had been refilled as far as its metadata knew, which may be a second behind. Seed 1210 lost a write so, with several disks gone at once. Such a store now has no stamp until an epoch opens.
   It showed as a planted bug that was "caught" on a seed where the edit did nothing. Check that a catch is the plant's.
4. **`--afresh` could wait for two hours** behind a roll call, and then take effect. It now fails after ten seconds, with the reason.
5. **The old record held evidence that I took for clutter.** A tester lost a write on real nodes in three more ways, none of which the simulation draws. In each, the history lacked a move and a left-over folder met an emptied copy.
   With a restored authority, a node's record now shows the lost placement (c4c1dcc5), also at a node that had left, and a former copy that only the owner lists is asked (117f8c65). After an upgrade in mid-move, the old record's signs of a move count as a lost placement (33dce794).
   All three can only cause a wait. The lesson is that the invariant is only as good as the history, so every other trace of a placement should be held against that.
   Two forms were left, as in 8997f7a2, until [the authority learnt to doubt itself](stale-authority.md). Each needs a restored authority, a survivor rebuilt from an old folder, and a returning node that never saw the move. One loses a write if the lost node is not listed. The other, B300, revives a token, since `Keyrings` still leaves out the keys that the authority thinks never held the peer.
6. **The simulated owner's word was not always true.** At seed 200072263 it signed to go on from version 9 while the confirmation of 10 was on its way. That was shown, never acknowledged, and given up with the one disk that was left. The owner now names the last version that is on both disks.
   An operator takes the place from a copy that is not serving, so has no such race.

## Evidence

- `MovesSimulation` ran seeds 200,000,000 to 200,099,999, each with every fault and again with one of the other four kinds of trouble, and half with stolen keys. None failed, after the mend in 6. Nor did the simulations of one pair, on the same seeds.
- `tools/plant-bugs 'In a move'` takes out thirteen parts of the rule, and the simulation fails for each within 3,000 seeds. Two more survived 3,000: a former copy that answers under any placement, and a second answer from another process.
  Each needs several machines to go back in one roll call. `RollCallTest` fails for both.
- With [the note of what a node has reached](two-bad-disks.md), seeds 300,100,000 to 300,199,999 ran each simulation of replication, with one kind of trouble for each seed of moves. None failed, after [B466](bugs/B466-interrupted-fill-ends-in-conflict.md) was mended.
- `MovesTest` scripts the known stories, and the operator's cases run them on real nodes.

## What it costs

- A survivor that has restarted needs `--go-on-from` as well as `--former-is-off`. Before, the one word vouched for both, which is how B244 lost its write.
- While a former copy is silent, only the survivor serves. If that restarts, queries wait too. Before, a filled newcomer served, which is B247.
- A backup from before a move needs a signature once the former machine is gone.
- B212, B221 and B223 remain waits. Each now ends with the one command that the status prints.

Two needless waits were left, and are mended as B391 and B392. A copy whose tokens are in doubt, or await a former replica, gives no reason in its status. And a left-over folder that ends in a write that was never acknowledged can put a serving survivor in `conflict`, though the later stamp proves that it has everything.

## What did not go

The aim was 1,300 lines fewer than 8997f7a2. The deletion took 1,100 lines out of the server, but the roll call with its history, messages and texts put in more, so it has about 360 more than before.

Nearly all the rest was to come from the authority's checks and from the tokens, and the two go together. `Keyrings`, `Takeover` and `FormerReplicas` work out who held a peer from the owner's list of former copies,
its off marks, and the authority's `newcomer`, `formerPrimary` and `neverHeld`. Most of `MoveRules`, `RemovedPeers` and `Succession` exists to keep those true. They can go only when the token lists ride on the roll call.

That was not built. The roll call gives `Keyrings` what it lacks, a stamp and one instant, but there are three obstacles:

- An answer would carry up to 8 MiB of lists, twice, on a lane and a thread that hold up writes.
- Tokens live in two folders that go back apart from the store, so the store's stamp does not vouch for them. They need a stamp of their own, or must be asked for at every start.
- About twenty mended bugs rest on the present waits, and no simulation covered tokens. [There is one now](token-simulation.md).

[B246](bugs/B246-two-old-lists-revive-a-token.md) was mended directly, by the design's rule that a replica's revocations count at a new primary. B224 is the loss of both copies of a token, and stays open.

## Formats

| what | since | what opens it |
|---|---|---|
| directory format 4, with `earlier` lines; `go-on-from` in a placement; the stamp in `metadata` and in a backup | 4a403a6e | Formats 2 and 3 are read as they are. A history begins with the placement in force. |
| `copies/PEER` with four words; no time in the directory's line for a peer | 117f8c65 | The earlier record is read. It stamps a store of format 3 once, if it shows the two copies alone under a placement in the history. |

`FormerReleaseTest` opens a directory, three nodes' records and stores, and two backups that 8997f7a2 wrote.
