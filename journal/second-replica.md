# A second replica

[The manual](../docs/three-copies.md) says what an owner sees. `Primary`, `LogChoice` and `ReadIndex` have the protocol.

## The problem

With a replica off, all 1,932 tries to write got 503, and the replica is often another company's machine. But a dead replica looks like one that is cut off and still answering.
So any copy that a write may skip must ask someone before each read, or hold a lease on a clock.

## The options

| option | outcome |
|---|---|
| Leases, a witness, or Raft | Rejected [with the roll call](roll-call.md): a clock, or a round trip at each of an audit's hops, and disks that may not go back. |
| Today's pair, and a standby that takes the replica's place | Not built. Writes stop for a timeout and five round trips. The standby needs every part of a large write anyway, and the old replica still has to ask before it reads. |
| **Send to both, and go on with the first confirmation** | Chosen. Nothing has to notice a failure, so a write never waits for one. |
| The same, and tell the last replica that it is the only one | Not built. It could then answer alone, and the primary could restart beside it. But if that replica dies and the other returns, writes wait. A primary does so only [as it stops](retiring-a-primary.md). |

Two copies run the same code, with one partner in place of two.

## What was decided

- **A copy is whole, or skippable under a placement's stamp.** A replica of three stays skippable through later placements, until it has been in step again. Two such replicas are whole together, so a dead primary is replaced with `--former-is-off` alone. The design had only the primary count as serving, which would have needed `--go-on-from`.
- **No end of an epoch is recorded.** One replica can't know that a write was never confirmed. The design took both replicas' word, but a replica may leave and rejoin one epoch. A tail is instead given up to a copy that is whole, if that has all that the loser knows to have reached two disks.
- **A replica never takes entries from the other,** since its host could forge them. So after the primary's death, the one that is a write behind gives 503.
- **A replica never shows a version on another's word.** It waits for the primary's `Show`, which follows the list of readers, so [first versions](first-versions.md) work as before when the primary dies.
  A query that was routed to a replica is doubted if the primary has written since, or if the other replica reports it.
- **The check is made in two places:** `Gate`, for every request, and `Sites`, before a site's first slice. `LocalPeers` refuses any skippable copy that has not passed it.
- **A revocation needs all three for its 200,** since a cut-off replica still shows its tokens and disclosures to a revoked owner's token.

## What was wrong at first

- A replica that had missed writes kept its own old version for the primary's readers, and a retry would have read that. Found by reasoning; it is now a planted bug.
- A cut-off replica gave 401 for a token made meanwhile, and clients do not try another copy then. My first guard trusted `paired`, but an idle link is silent, and the promise check caught it. It now asks the primary first.
- Lag in versions, or in fractions of a second, would tell anyone who reads the metrics how busy a member is. The metric has whole seconds.
- An order to forget could be lost in a move: [B393](bugs/B393-old-primary-ignores-a-former-order.md).

## Two bad disks

A tester lost 66 writes in silence: one replica was off, the primary went back to an old folder, and the other replica's `data/` was emptied. The writes are then gone, but the peer should not serve as if they had never been.
Each of three nodes now notes its last place in its own folder, and a restarted primary's roll call waits if no store has it. Waiting whenever a replica is empty would need no file, but one lost disk and a restart would then stop the peer.

Two copies can lose writes in the same way: see [two bad disks](two-bad-disks.md).

## Evidence

- `ThreeCopiesSimulation` draws crashes in any sync, cuts, stalls, large writes, orders to forget, moves, and empty, damaged, old and copied disks. `tools/plant-bugs 'With three copies'` has nine bugs, and each fails within 800 seeds.
  A tenth, which records ends, survived 3,000, and has a scripted test.
- In the first 4,746 seeds, no storm without a move or a bad disk needed an operator, 2 of 1,187 with bad disks did, and a tenth of those with crashes in the middle of a move. Most of those were a former primary's unconfirmed write, which one signature gives up.
- The promise check's `three-copies`, with six nodes on two busy cores: 13,740 writes and 4,572 complete answers, none lost, wrong or stale. The slowest of 4,123 writes beside a failed replica took 0.67 s. It had late replies and 429s, and the 401 above.
  In CI the slowest such write took 0.22 s, and the only violations were fifteen 429s.
- With "a replica answers alone" planted in the jar, that scenario reported 59 stale replies. The engine's simulation (`--three-copies`) fails for it too, at seed 38.
  It does not catch, in 1,900 seeds, a retry that trusts one replica for the other's readers; that case is scripted in `ReplicaReadsTest`.
  That simulation found [B460](bugs/B460-lone-replica-says-it-serves.md) at its first seed, and 65,000 new seeds of `ThreeCopiesSimulation` found [B465](bugs/B465-lost-show-keeps-a-stale-version.md) four times.

## A replica that fails amid a large write

It held every write up until its link was lost. Leaving it out after half a second of silence would also hit one whose disk is only slow, and that then needs the whole store.
So it goes so soon only if its node does not answer a probe either.

## What it costs

`tools/measure-copies`, one run each on four cores of a shared machine, over loopback. CPU is that of all nodes.

| | two copies | three copies |
|---|---|---|
| a write of one fact: CPU; median wait | 1.09 ms; 2.1 ms | 1.62 ms; 2.5 ms |
| a query of 300 rows over six peers, asked at a primary | 2.3 ms; 2.9 ms | 2.7 ms; 4.2 ms |
| the same at a replica | 1.8 ms; 2.5 ms | 3.1 ms; 4.4 ms |

With three copies a query goes to every peer's primary, so here it touches four nodes where it could keep to two. Across a network, a query at a replica also waits one round trip.

## The write path was not shortened

The aim was 0.8 ms of CPU. In a profile of one node, the store's append took 34% (the sync 14%), the links 24%, HTTP 19%, and the hand-offs between threads about 12%. The protocol's own code was under 10%.

- **Dropping `Show` and `Shown`** would save about 17%. But the replica must then show a write before the primary knows that it has it, which is [B23](bugs). No safe form is known for two copies. With three it could go, if a replica showed a version on the other's word.
- **Handling those frames on the links' thread** would save two wake-ups. But they write the note and the time, and a hung disk would then stop every link.
- Two syncs are the promise.

## Tokens did not move onto the roll call

[Its three obstacles](roll-call.md#what-did-not-go) stood, and there was no [simulation of tokens](token-simulation.md) yet. `Keyrings` needed only two rules for a second replica: a primary sees both lists before it sends its own, and counts who has confirmed. B224 stays open.

## Formats

Since 35aa3a7e, a placement with a second replica is in format 3, and its line in the directory has both replicas' numbers, with a comma. Placements with two copies, and their stamps, are unchanged.
