# A walk at its sites: one record for each part

[Pulled walks](pulled-walks.md) has the origin's half.

## The problem

At 8997f7a2 each part of an audit became two tasks, two cache probes and several objects. A part whose status needed a certifier also took a table at each end, and its rule was resumed by the interpreter in every query.
A member's own recursive rule, such as a chain of successor parts, sent all its parts through tables too.

## What we built

**One record for a subgoal** has its open calls and the second call's answers, as they go on the wire. `LocalWalk` keeps a queue of numbers, fetches 32 records together, and copies them to the report.
A subgoal with any other effect, or with an error, or that is too costly, goes to the tables by itself. So records never have to report a failure.

**The `Solver` makes a record on the stack.** It is the interpreter with another way to answer a call: a call that meets itself takes the answers so far, and the outermost call of the cycle runs again until nothing is new.
It gives up on a negation inside such a cycle, and below 256 nested steps. A peer whose subgoals keep failing in this way soon stops trying, since each failure can waste an inline call's whole fuel.

**A call to another peer stops the solver.** The record then names that call. The site *consults* the callee, which answers whole or declines, and the subgoal is looked up again with the answers as part of its key.
So a warm part with a certifier costs three probes and runs no rule, and no record rests on another peer's snapshot.

| for a certifier | |
|---|---|
| Store both outcomes of a yes-or-no call, as the prototype did | Rejected. Under the standard rules a certifier gives dates, over which the maker negates and counts |
| An ordinary awaited call, and use its answers when it is complete | Rejected. The caller can't tell "not whole" from "not yet", so each such part would wait for a release and an inquiry |
| **Answer whole, or decline** | Built. The callee declines unless the relation is exported to all, needs no further peer, and gives at most 1 KiB. The caller then uses its tables, with all their checks |

A certifier that takes a call and never replies must not remove an honest maker's row. So a consult counts as a wait, and a release declines whatever is unanswered.

**Fewer lookups on a miss.** A solver repeats no lookup of the value that it last read in an index. It skips a relation that is empty, and a lookup that is only joined with one.
The record then rests on that whole relation. After a group's first miss, the facts of its other misses are prefetched.

## What each change gave

`EngineBenchmark`, with 12 engines on one thread, 400 peers, 8 million facts, and audits of 2,761 parts. The figures are that thread's CPU time, on a machine with a load of about 70 on 32 cores.
One build moved by half from minute to minute, so rivals ran at the same time. Each pair was run once.

| | before | after |
|---|---|---|
| the plain audit, warm: 8997f7a2, and both halves of pulled walks together; rounds 2 to 40 | 5.4 to 9.3 ms, median about 7.5 | 3.9 to 6.8 ms, median about 5.1 |
| the form with members' own rules and no cache: fewer lookups and prefetching together; the last two rounds | 45 and 43 ms; 38 MB allocated | 38 and 36 ms; 29 MB |
| facts read by that form, by the same change | 19,320 | 10,594 |
| `Agenda.giveWay`: looks at 20,000 waiting tasks, in `AgendaTest` | 12,040,597 | under 200,000 |

Not measured by themselves: the records without the origin's half; the filter before the change feed's table, whose probe had been 1.7% of all CPU in two profiles of real nodes;
and confirming only the exports of peers that have something to send. Skipping empty relations gains nothing for a member that has facts in all of them.

Eight guards read the same facts and ship the same tuples as at 8997f7a2. The best of eight rounds took 0.69 to 1.04 times as long, and differences of that size are within this machine's noise.

A tree of parts on two peers, half of which need a certifier, took 0.5 s for 100,000 parts and 4.0 to 4.6 s for a million, with every record a miss.
The makers' sites held 2 and 17 MB, and then 21 and 153 MB.

A miss for the form still costs about 8 µs on that machine. A third of it is the store, and the rest is the interpreter, spread thinly. The design's goal was 1.3 µs for the plain query.

## What we took from the design, and what we left

- **Records share the `ExpansionCache`,** and are copied out of it. A memo for each worker could be read in place, but would divide a four-core hub's cache by four, and tables need the cache anyway.
- **Records are not stamped** with the last version at which they held. That is unsafe in a ring that is read without a lock, and a peer that is written all the time has a new version for most queries.
- **A site does not forget** after a visit. The prototype gained 4% by that, but a direct hop needs the set, and with it the disclosure log counts each part once.
- **A snapshot is still opened for each query and peer.** Opening, closing and disclosing peers were 11% of a small audit on nodes with 33 peers each. They were under 1% of all CPU on nodes with two.
- **Kept versions still have writes of their own:** 1.2% of all CPU on 18 nodes, and 3.8% on three that were overloaded. We wrote the change that saves them with the next entry, and dropped it untested.
  A partner's readers arrive after the entry is logged. If they waited for the next one, then killing both copies and wiping the partner would lose them, which [B22](bugs/B22-retry-reads-a-later-version.md) forbids.

## What failed

- The first landing gave wrong answers in audits with over 9,000 parts queued at one node. Listing the queue moved a view that the running subgoal still held, so its answers went out under another part.
  The simulation could not reach that fixed threshold. It now follows `EngineLimits`.
- It also did not count the facts of a miss, so `facts_read` was too low the first time that a part was asked about.
- The simulation found that a deadline which passed during a [recall](bugs/B320-move-loses-a-first-version.md) named only the origin.

## Tests

`LocalWalkTest` compares a walk with the tables on 150 random programs, and has certifiers that refuse, say nothing, or are impersonated. `RecordFinderTest` writes to a real store under remembered records.
