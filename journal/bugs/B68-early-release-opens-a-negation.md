# B68: any member reads private facts behind a negation

Status: mended

## How it showed

Under `drawing(P, D) :- design(P, D), not embargoed(P).`, a member that sent an early `Release` got both embargoed drawings, although `embargoed` was local and private. This breaks P78 of [the promises](../../docs/promise-list.md).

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
