# Negation and aggregates across peers

## The problem

"Uncertified" must never mean "the certifier has not answered yet". A negation or an aggregate may be decided only when its subgoal is
complete, and that subgoal may be a recursion through peers whose rules nobody here can see. So the strata can't be worked out beforehand.

## The general way

A call under a negation goes one **level** deeper, and tables are kept by level. The rule's frames wait in an `AwaitTable`. The origin's
[ledger](termination.md) knows the level of every outstanding message, and **releases** a level's waits when nothing deeper is
outstanding, waiting or missing. Three details are easy to get wrong:

- A release covers only the waits that were reported by then. A later one's subquery may still be on its way.
- A wait that [rests on a failure](failures-travel-as-answers.md) is never decided. So an unreachable or private relation is never taken to be empty.
- Each call carries opaque names of the relations negated above it. A relation that finds its own name is `not_stratified`. We first
  gave a negation inside an aggregate the same name as the aggregate, and so refused a sound query (cb91aba).

A release is for a whole level, so one slow peer holds up all that wait there. Detecting completion for each subgoal, as SLG does by
finding strongly connected components, would need a distributed search of a graph that no peer sees. That was rejected by argument.

## A release is verified

A negation may guard a secret from the origin itself ([B68](bugs/B68-early-release-opens-a-negation.md)). So only the origin's own site obeys a release. Any other takes it as a sign that it is worth looking, and makes an **inquiry**:

1. Every site keeps a list of the messages that it has sent for work below level 0.
2. The waiting site asks each site that it has called below the level: have you taken these messages, and have you no task, wait, unsent batch or failure below that level?
3. A site that says yes adds its own list, from where the asker had got to. The asker has those messages confirmed in turn, by each addressee that somebody called.
4. When nothing is left to confirm, and the asker is itself done below the level, its waits are decided. If any site says no, they stay, and the origin releases them again once it is quiet.

Suppose that some work which the waits need were still to do. Take the first such work that comes after its site's last yes. That site was idle, so a message set it off, which was sent before its
sender's last yes. So the message was listed, and was confirmed as taken before that site's last yes, which is a contradiction.

Requests and replies are entries of ordinary batches, so the ledger, the seals and failover cover them. While an inquiry is open, the site reports work left over in place of its waits.
Refusing such releases would have been simpler, but rules that are stratified must be answered. Waiting for each callee's own "complete" fails where it makes tail calls, or lies on a loop.

## The shortcuts

1. A callee at the same peer that needs no other is evaluated on the spot. This is `not certified(P)` at most peers.
2. One answer refutes a negation, with no wait.
3. **A remote callee that needs no other peer says "complete"** after each binding's answers, in the same batch. The caller goes on
   without the origin. A peer reached by forwarding never says so, as it is not the only one answering.
4. If the negation is the query's second call, the [sequel](evaluation.md#the-sequel) lets the callee decide it, and send only the rows that survive.

The third is the real trade-off, so its rival was built: the callee says nothing, and every wait needs a release.

## Figures

These are from before releases were verified. At 71ffaa0, with `-Dpeerlog.tactics=forward,trace,refine,generalize` and, for the first two columns, `,complete` or `,complete,sequel`
added. Three clusters from `tools/bench up DIR --peers 400 --facts 2e6 --nodes 12` ran side by side, on 12 cores of a busy machine, and were
asked in turn at `m361`. Each cell is the verdict's `messages`, then its `elapsed_ms` with the range: medians of 15 askings, after 20 to warm up.

```prolog
% After a recursion.
?- source@m203("06B-CACY767V", P, M), not status@M(P, certified).
% Inside the query's own recursion.
ok(X, M) :- component@m203("06B-CACY767V", X, M), not status@M(X, uncertified).
ok(X, M) :- ok(C, S), component@S(C, X, M), not status@M(X, uncertified).
% Inside the peers' recursion: these rules at 60 peers in a ring, each with its own `next`.
walk(self).
walk(X) :- next(S), not barred@S(self), walk@S(X).
```

| negation | rows | "complete" and the sequel, as shipped | "complete" | releases only |
|---|---|---|---|---|
| after a recursion | 109 | 1,863; 32 (24 to 45) | 3,189; 30 (28 to 45) | 3,093; 33 (24 to 52) |
| inside the query's | 2,352 | 3,697; 64 (52 to 96) | 3,698; 70 (51 to 90) | 2,438; 80 (66 to 99) |
| inside the peers' | 60 | 379; 67 (46 to 88) | 379; 63 (49 to 87) | 364; 74 (50 to 103) |

**We expected "complete" to win clearly, and it did not.** Inside a recursion it is 10 to 20% quicker, within the runs' spread, and
inside the query's it costs half as many messages again. Releases make the waits move in step, which fills the batches. After a
recursion there is no difference, and what saves messages there is the sequel.

We keep it, on two arguments that these runs did not test. Inside the peers' recursion a release goes by way of the origin, which is three
crossings of a real network for each step against two. And a wait that its callee completes is not held up by an unrelated peer that is
slow or down, so an incomplete answer has more of its rows.

The verdict's `hops` can't compare the two, since a release does not extend the chain that it counts: the last row had 181 against 61.

**The worst case** that we found is a query's own recursion with a negation, round the ring of 20,000 parts. Each link is then two round
trips from the origin, one after the other: 65,605 hops and 16 s (11 to 17, five askings). With releases only it had 17,773 rows at its 20 s
deadline (one asking, at a busier time). The peers' own `source` rules walk the same ring in 52 hops and 0.12 s.

## What checks it

The [simulation](simulation.md) judges the rows of incomplete answers too, under both guesses about what could not be read. Of 300
seeds, 145 caught a release with deeper messages outstanding, 34 one over a deeper failure, and 3 one that covered later waits.
