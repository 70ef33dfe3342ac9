# B68: any member reads private facts behind a negation

- Status: mended
- Promises: P78
- Tests: GuardTest, security/early_release_opens_local_guard.py, security/early_release_opens_remote_guard.py

## How it showed

Under `drawing(P, D) :- design(P, D), not embargoed(P).`, a member that sent an early `Release` got both embargoed drawings, although `embargoed` was local and private. This breaks P78 of [the promises](../../acceptance/promises.md).

## Cause

`Site` obeys any `Release`, even with deeper work on its own agenda.

## Fix

Only the origin's own site still obeys a release. Any other verifies it with `Inquiries`: it must have no deeper task, wait, unsent batch or failure, and the sites that it has called, directly or not, must say the same
themselves, and confirm every message between them. [The journal on negation](../negation.md#a-release-is-verified) has the protocol and the argument. No query is refused for it.

## Test

`GuardTest` releases at every step, for a local guard, for calls that have failed, with each batch in turn kept back, and after the callee's site has been dropped. Eight of its tests failed without the fix. One more failed when unsent batches were overlooked.
Both cases, `security/early_release_opens_local_guard.py` and `early_release_opens_remote_guard.py`, pass. The second also races a busy callee and gives false replies to the inquiry, and read the secret before the fix.

In the simulation, with every origin edited to release at once (`tools/plant-bugs --hasty-origin`), no seed of 1,500 failed. Without the fix, the first did.

## Cost

**Wire:** two new kinds of entry in a batch. Nothing changes for a negation in the query's own text, one that needs no other peer, or one whose callee says "complete".
Otherwise each waiting node exchanges messages with every node below it. On a ring of 25 peers, each on its own node, one guard over the ring took 152 frames and 78 steps in place of 56 and 30. A guard at every peer took 2,600 and 54 in place of 200 and 6.
A member that a query reaches can learn which nodes take part below a negation.

## Attempts to break it

A reviewer who did not write the fix ran 2,746 random attacks by an origin on five engines. The guards were negations, nested negations, `count` and `sum`, over callees that forward, join, negate, loop or export `to`, with and without proofs and relayed batches.
The origin released at random, dropped, held and replayed batches, finished sites, let leases run out, made the guard's calls first under its own address or the guard's with a guessed tag, and sent false inquiries and replies. **Nothing leaked,** and 1,126 runs gave the harmless row.
With a message on its way counted as taken, the same attacks read the secret.

**The cost is larger than the section above says.** These are honest queries on a ring with a node for each peer, in the engine's test harness, where a crossing takes a step of 1 ms. Each guard negates a recursion over the whole ring. A cell is frames; steps.

| guards | peers | at 534a749 | now |
|---|---|---|---|
| one | 400 | 1,610; 407 | 4,401; 1,207 |
| at every peer, side by side | 100 | 1,300; 8 | 60,700; 208 |
| the same | 400 | 5,200; 8 | 962,800; 808 |
| at each step of a recursion round the ring | 100 | 1,402; 602 | 70,902; 20,602 |
| the same | 400 | 5,602; 2,402 | 75 rows of 400, and `deadline`, after 60,000 steps |

No answer was wrong. Each waiting node finds the nodes below it one round trip at a time, and shares nothing with the others. Naming those nodes in the release, so that all are asked at once, should make the steps linear again. That was not tried.

`as_of` can read a guard's callee at an older version. That is the answer which the interface defines for the exported relation, in which each peer is read at the version asked for, so it is a limit and breaks no promise.

Later, a tester who did not write the fix ran honest queries on five real nodes, with nested negations, counts and sums over loops, learnt paths, and answers of several batches. Facts and rules were written meanwhile, and nodes were paused, killed and cut off 20 times.
All 11,137 complete answers matched the tester's own evaluation at their versions, and the 39 incomplete ones, which met a withdrawn export, had only true rows. A negation and a count over a chain of 6,000 hops were right too. No hostile origin was tried.
