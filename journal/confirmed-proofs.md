# A proof quotes no peer on another's word

## The problem

[A proof](proofs.md) travels back along the chain of calls, so each peer carries the steps of all those behind it. A test had `b` turn `grade(failed)` at `c` into `grade(passed)`, and the origin showed it ([B619](bugs/B619-member-breaks-protocol-replica-host-can.md)).

## The design

The first proof is only a draft. A step in it is *given* if the path from the root to it has only the origin's steps and then one peer's. Any other is *hearsay*.
`ConfirmedProof` asks every hearsay step at which the peer changes of that peer, all in one query (`ClaimQuery`), at the versions read so far. Each reply is again a draft, whose top is given.
The result is the least fixpoint of the given steps, so it can't rest on itself. No frame is new, and a supplier of 0.3.0 answers as it would any query.

Reading the code for other ways to pass for an honest peer found three. Each has a test.

| the lie | the guard |
|---|---|
| Answer a call with a step in another's name | The caller checks that a premise begins with the callee's name |
| Answer with half a tree, which then adopts the caller's next premise | The caller checks that it is one whole tree |
| Give a false derivation of the caller's own claim, and mark the proof as sharing steps. The honest caller then kept whichever ended first | Steps are shared only at one distance from the root |

A liar also chooses what the origin asks, which could make the origin its tool.

- The claims are asked without the owner's rights, and as `RELAYED`. So only public steps come, as in the draft.
- An absence may be of a relation that only the origin and the citing peer may read. Absences are asked last, and all of them, so no later call tells the liar that it guessed right.
- After 64 claims that their peers do not confirm, nothing more is asked. Otherwise one proof could use up the origin's budget of wrong part numbers at a maker.
- A withheld step has no claim to ask. If it is hearsay, it is shown under the name of the peer that told it.

## Loops

A peer that is asked again may choose another derivation, and two peers may each choose the one through the other. That can't happen if the origin's call and the peers' calls meet in one table, whose first derivation wins.
So the query passes its values through variables: constants would make other goals. A rule that calls with a free or constant column still has another table. If the given steps then only lead round a loop, the open claims are asked again, up to four times.
On 300 random graphs with loops, under five shapes of recursion, every true row got its proof.

## Options

Only the last was built, and the others were rejected by argument.

| option | why not |
|---|---|
| Each peer signs its steps | A peer of 0.3.0 signs nothing, so a forger would strip the signature. Every answer of a proving query would be signed, though one is used |
| Each peer reports a digest of its steps to the origin | It is exact and linear, but needs a new frame, and this design beside it for 0.3.0 |
| Ask only whether each claim is true | A liar could still hang true claims under the wrong step, or drop premises |
| Ask one level at a time | A query for each of up to 69 levels, and each searches all that is below it |
| Fall back on hearsay where the given steps form a loop | A liar can cause the loop |
| Ask all the relayed steps in one query | Built |

## What it costs

A proof that no peer relays costs no more queries. A chain of 90 steps over three peers takes one more, which searches what the draft searched. Each reply has a whole proof, so a query asks at most 256 claims, and fewer if they would pass 16 MiB. A chain that changes peers n times thus takes about n / 256 more queries. No time was measured at full size.

## What is left

A peer of 0.3.0 lacks the three guards. A member that it calls can put steps among that peer's own, until it is upgraded.
