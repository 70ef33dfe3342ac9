# B13: a moved copy gives complete answers that lack acknowledged writes

- Status: mended
- Promises: P14
- Tests: MovesTest, MoveRulesTest, JoiningTest, CopiesTest, SimulationTest, engine/moved_copy_gives_stale_complete_answer.py

## How it showed

After a move, the former copy answered at an old version: for up to half a second with no fault, and for as long as its node was cut off.

## Cause

A copy that is alone is right only while no write is taken without it. The survivor took writes with its new partner at once.

## Fix

`Holders` keeps, in the node's own folder, every other machine that may be serving the peer. Two copies meet only under the same placement, and merge their lists then, before either can serve. A new copy is filled and serves at once, but the primary takes no write while anyone but its partner is on the list. A machine leaves the list in one of three ways.

- It answers `Vacate`, under the same directory, after it has durably marked its copy as left. Its answer hands on its own list. The replication lane is open to it for that.
- It has been replaced, and says so with its old key.
- The owner signs `--former-is-off`. While that placement is in force it covers every other machine, listed or not.

A replaced machine, one that has lost its record, and an earlier signature hand on no list. So they count only if the placement shows no other move that the copy has missed; it says when each former copy left. A machine is known by its first key as well as its present one, so a new key needs no signature. A folder that a move left behind serves only beside a copy that has kept up. A copy that has lost its record asks every former copy again.

The authority lets a copy go only once the other has met it under the placement that brought that other one. So the survivor has all that was read, and the whole list.

All of this rests on the owner's two words being true. A copy that is signed off while it runs, cut off, still answers its own clients. A false `--survivor-is-complete` can lose writes.

## Test

`CopiesTest.noWriteIsTakenWhileAMovedCopyMayStillServeEvenAfterRestarts`, `MembershipIT`, and `MovesSimulation`, whose operator moves, replaces, swaps and changes keys without waiting. The first and last fail when writes do not wait. `HoldersTest` and `MoveRulesTest` hold what the attempts below found.

The case with a node that is cut off expects a write with no signature, so it now ends as not set up, with "x takes no writes". That refusal is the fix. This project's copy of it ends the cut after 20 s with no write, and then demands both the write and a fresh answer.

## Cost

Writes pause from a move until the former node answers. If it is dead or cut off, they wait for the owner's signature. So do they if a node has lost `copies/PEER` and a former copy's key is no longer in the directory, or if a former node changed its key before it was asked. Any new placement, even for the same two nodes, pauses writes until both have it.

## Attempts to break it

A reviewer who did not write the first fix put the real `Succession` and `MoveRules` behind the simulation's operator. It added lost records, placements that were signed but refused, and owners' folders that were restored. That reviewer also wrote the mends below.

| what broke | the mend | seen to fail without it |
|---|---|---|
| A former copy was settled by its key, though it had held the peer again. | The placement says when it left. | Seeds 3020081 and 3061255, which passed with this change alone; `HoldersTest` |
| A copy that had missed its own move and return told `owner place` that it was complete, since it had never stopped serving. The simulation excused the reads that this can lose. | It reports the placement under which it last matched its partner's log. | `HoldersTest` |
| A copy met a machine under a later placement than its own, and then cleared it with a signature that lay between the two. | Copies meet only under the same placement. | Seed 6001628 of `ASKS` |
| A machine that the placement did not list, beyond its sixteen or from before a new owner's folder, could not be signed off, so writes stayed blocked. | A signature covers every other machine. | `HoldersTest` |
| A copy that lost its record forgot a former copy that was still serving, and a former copy that lost its own vouched for an empty list. | The first asks again, and the second counts as a replaced machine. | `HoldersTest` |
| A restored owner's folder still called a node off that had held the peer since. | The authority refuses that. | `MoveRulesTest` |

Seeds 2046534, 3016845, 3018653 and 3040858 failed with the first operator. Replayed beside the real `MoveRules`, each ends in a step that it refuses. That operator stays, as the owner who `VOUCHES_BLINDLY`. The owner who `ASKS` overrides nothing, and is judged on every read, with no waiting. The one who `VOUCHES_IF_SERVING` is excused only a read that was never acknowledged, after a return to a node that had not heard.

This project's copy of the case is as strict as the original: if a write is taken during the cut, the two are the same.

On the final code, seeds 7,000,000 to 7,024,999 passed in each search: `Simulation` with its episodes, storm and longer episodes, `LostDisksSimulation`, `ForgettingSimulation`, and `MovesSimulation` with `ASKS` and `VOUCHES_IF_SERVING`. There was no time for the other 75,000 that were planned. Before the last mend, `ASKS` passed 5,000,000 to 5,019,999 without restored folders, and failed only on 6001628 of 6,000,000 to 6,002,499 with them. The original case with no fault passes, as does this project's copy of the other.

Meeting afresh draws other random numbers, so the seeds that `SimulationTest` pins no longer take exactly the steps on which they failed.

A second reviewer attacked those mends after they were merged, and broke one. The authority did not check the marks of a removed peer that came back, so a restored owner's folder could call a node off that had held the peer since, and nothing would wait for that node. It now refuses that too.
`JoiningTest.aRemovedPeerDoesNotComeBackCallingANodeOffThatHasHeldItSince` failed first. The stale answer itself was not reproduced.

These held, on two simulated copies. While either copy lacked a placement that had been signed again, both served and no write was taken, and writes resumed once it arrived. A replica that had invented 63 holders, in five ways, was replaced with `--former-is-off`, and writes resumed, also under the next placement.

That reviewer read the changes to `MovesSimulation`. The steps, the thousand seeds and the checks remain. The real `MoveRules` now refuse some steps, and the new owners' faults excuse only a wait for the operator, never a stale answer.

It then took two mends out. Without the check on missed moves, only one of the six pinned seeds fails, and two tests of `HoldersTest`. Without the rule that copies meet under the same placement, seed 6001628 passes, and only `HoldersTest` fails. So those seeds guard less than they did.

A further reviewer ran 100 random histories of moves, removals, returns and restored owners' folders against the real authority, with 171 returns in all. No accepted placement called a node off that might be serving, and no owner with a current folder was refused as restored.
In two, a placement from a restored folder left a former node out, the peer was removed, and its return was accepted without that node. In both a copy stayed that had met it. A return on two new nodes after those steps was not tried on real nodes, and by the code nothing would wait for that one. That is [B152](B152-returning-peer-forgets-a-node.md).
