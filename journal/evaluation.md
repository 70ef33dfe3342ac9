# Evaluating recursion across peers

## The problem

Textbook dQSQ keeps a table for each subgoal, and each table holds that subgoal's whole answer. So every part's list of sources is
copied into its parent's, and its parent's parent's: on a supply loop that is quadratic. The [baseline](baseline.md) showed it. Seven of
the ten guard questions never finished, and the main job shipped three times the facts that it needed. The goal is at most twice, for all
ten, with no hint from the user. And no peer sees another's rules, so each must choose from its own.

## Five steps, each measured

1. **Forward tail calls.** Where a rule's last call gives the head's answers unchanged, the peer passes on its own return address and
   keeps nothing. A call with every column bound is tabled all the same: it has at most one answer, so a table costs no more and serves
   every caller.
2. **Trace** them, unless the first call's bindings are all constants. With 10,000 seeds, plain forwarding walks a shared subgraph once
   for each. A traced subgoal is evaluated once, and the caller is sent the edges between subgoals, as opaque tags. It works out in memory
   which seed reaches which answer (`CallGraph`), and spreads seeds only into vertices that lead to some answer.
3. **Refine.** If what follows a traced call needs only the call's answer, as `status@M(X, uncertified)` does, run it once for each
   distinct answer, before any seed is spread. Most vertices then lead to nothing.
4. **Generalize.** If the bindings of a recursive goal vary in a column that the recursion only passes through, leave that column free,
   evaluate once, and filter. An adornment therefore tells a column that is *fixed*, coming from a constant, from one merely *bound*.
5. **The sequel:** see [below](#the-sequel).

All of them are behind switches in 71ffaa0, and 110270a removes the switches. Each column adds one step to the last.
(`complete` belongs to [negation](negation.md), and was always on.)

```sh
export PEERLOG_JAVA_OPTS="-Xmx3g -Dpeerlog.tactics=complete,forward,trace,refine,generalize,sequel"    # or fewer, from the right
tools/bench up DIR --peers 400 --facts 2e6 --nodes 4
tools/bench guards --in DIR --warm-up 8 --warm-up-rate 5 --writes 0 --repeats 1 --deadline 10 --stream 1
```

Tuples shipped over facts needed, and milliseconds. *Deadline* and *limit* (of memory) are the verdicts of questions that did not finish.

| guard | rows | textbook | forward | trace | refine | generalize | sequel |
|---|---|---|---|---|---|---|---|
| audit | 2,920 | 2.97, 191 | 1.28, 82 | 1.28, 140 | 1.28, 110 | 1.28, 161 | **0.83**, 118 |
| where-used | 73,445 | deadline | **0.58**, 1,023 | 0.58, 1,297 | 0.58, 1,237 | 0.58, 1,379 | 0.58, 1,351 |
| tainted | 7,980 | deadline | deadline | deadline | **0.20**, 521 | 0.20, 699 | 0.20, 760 |
| clean | 2,020 | deadline | deadline | deadline | **0.20**, 470 | 0.20, 594 | 0.20, 535 |
| common | 1,855 | deadline | deadline | deadline | deadline | **0.93**, 131 | 0.93, 126 |
| only-in-one | 1,065 | deadline | limit | deadline | deadline | **0.93**, 134 | 0.93, 96 |
| counts | 3 | 2.47, 175 | **0.99**, 168 | 1.09, 227 | 1.09, 901 | 1.09, 212 | 1.09, 158 |
| ring | 20,000 | deadline | 1.16, 223 | 1.16, 295 | 1.16, 298 | 1.16, 387 | **0.57**, 274 |
| braid | 20,000 | limit | 1.62, 237 | 1.62, 446 | 1.62, 377 | 1.62, 362 | **1.43**, 337 |
| left-recursive | 2,920 | 1.41, 108 | 1.41, 115 | 1.41, 110 | 1.41, 147 | 1.41, 186 | 1.41, 176 |

Facts read over facts needed was the same in every design that finished: 1.02 for audit and left-recursive, 0.58 for where-used, 0.74 for
tainted and clean, 0.47 for common and only-in-one, 1.04 for ring, 1.03 for braid. Counts read 1.00, but 1.04 when forwarded untraced.
Every complete answer was checked, and none was wrong.

**Trust the counts, and only the order of the times.** Each cell is one question on cold JVMs, on 10 cores of a machine whose load average
was 35 to 70. Most cells in a row ran the same plan, so their spread is the noise.

**Tracing alone finished nothing new,** though it was meant as the cure for many seeds. It bounds what the *peers* do. But in `tainted`
every source is an answer, so the origin still forms every pair of product and source before it asks which are uncertified. Only with
refinement is there anything to prune. On `counts`, whose three seeds share little, tracing ships a tenth more. Refinement applies only to
traced calls, so we have no figure for it alone.

## The sequel

In the main job each source went to the origin, from there to its maker for a status, and back. But a source's maker is a peer that
the recursion is about to call anyway. So the return address now carries the query's next call (`Sequel`), and the answer goes straight to
that peer, which sends the origin the finished row. It is only an offer. A peer that can't take it passes the answer on as before, and
refusals are met in the ordinary way.

The same commit and data on two clusters of 12 nodes, asked in turn; the median of 15 askings, after 20 to warm up:

| | tuples shipped | messages | bytes | hops | ms (range) |
|---|---|---|---|---|---|
| audit, without | 11,738 | 3,060 | 240,298 | 72 | 34 (23 to 47) |
| audit, with | 7,643 | 2,466 | 215,024 | 61 | 34 (25 to 42) |
| ring, without | 69,528 | 385 | 1,215,995 | 64 | 106 (81 to 123) |
| ring, with | 34,377 | 199 | 797,105 | 52 | 123 (102 to 158) |

It ships a third to a half fewer tuples, in a fifth to a half fewer messages. **A lone query on loopback is no faster,** and the ring was
somewhat slower. We keep it for the messages; these runs did not measure what that is worth under load.

It also opened a hole. A public relation may be derived from one that is exported only `to` some, and its answers were offered to third
peers who could not have asked for them. Since 972f24d a sequel stops at any rule that joins another peer's answers.

## Decided by argument, not measured

- **The callee makes a vertex's tag,** from its node and a counter. A hash of the binding would let the caller name the vertex unasked,
  but two that collided would give a wrong answer.
- **The planner decides statically,** from whether a value comes from a constant. Counting bindings at run time could do better where a
  column that may vary has one value. But the plan would then depend on the order of messages, and the first bindings would have gone the dear way.
- **Changing to tables after *k* seeds** was not built. Each tabled subgoal is a new seed for those below it, so the change cascades,
  back to the textbook's cost.

## What is still dear

- **Many different peers that each consume the same recursion,** other than in last place, walk it once each: a forwarded call is
  remembered for one return address.
- **A source that two airframes share is walked once for each.** From a small pair to a large one, the facts read by `common` and
  `only-in-one` rise from 0.39 to 0.56 of those needed. That is far below 2, but it is not flat.
- **Left recursion written in the query** goes back to the origin for every link, so its time grows with the longest chain of *parts*, not
  of peers. See [negation's figures](negation.md#figures).
