# Pulled walks

## The problem

At 8997f7a2 an audit cost 7 to 12 µs of CPU for each row, and embedded Neo4j 4.5. A visit to a node cost 240 µs, against a floor of 32. The row loop was only 41% of that, so tuning it could not close the gap.
And a fault threw away all of a query's work: with a kill every 4 s, 500,000 parts were incomplete after 90 s, 22 attempts and 1 GB.

## The design

A **walk** is a query whose first call is a chain of tail calls, each of whose answers is a binding and the peer to ask next, and whose second call goes to that peer. The audit and the forms are walks.

- **Open calls.** Such a tail call has the same arguments as an answer that the origin is about to get. So it needs no seal, header or tag, and the site lists it in its report.
- **One set at the origin** has each subgoal, with a byte that says whether its call and its second call are wanted, taken by a site, or done. It drops repeats, and it outlasts attempts.
- **A visit** is an ordinary message in the ledger, from the origin. Termination, leases, versions and blame did not change.
- **Tables and the walk hand subgoals to each other,** so a member's rules may be anything. What goes to tables is never marked done, and a later attempt does it again.

### What a liar can do

Any member that the walk reaches may name a subgoal, as it could by changing its own facts. Only the node that the route gives for a peer may answer for it, or say that it has a subgoal in hand.
A buyer that says it has sent a call directly, and has not, only delays it: when the ledger is empty, the origin visits whatever no maker has confirmed.
A reply carries the digest of its return address and its tag, as a continued answer does, and for the same reasons ([lying-member.md](lying-member.md)).

### Exports

A caller can't know whether its callee's relation is exported to all, and `.export … to` needs the true caller.

| option | |
|---|---|
| The origin passes on the caller's name | Rejected by argument. The origin drops a second caller's repeat, whose denial would make the answer incomplete, so the verdict would depend on a race |
| The callee refuses, and the caller is told to send it | The caller has forgotten the call by then |
| The callee refuses, and the query starts over with no walk | Built first. One small supplier so failed a large portfolio (B3124) |
| **The callee refuses, and the next attempt repeats the calls that led to it** | Built. The origin remembers that peer for ten minutes, and its later walks have that peer's calls sent directly |

## Pulled or direct

`RelayBenchmark` runs real engines on a made-up network: 100 nodes, 40 ms, 10 audits a second, no paths, 300 audits after 400.

| calls go directly | p50, p90, p99, ms | frames an audit |
|---|---|---|
| only in thin chains | 384, 1,460, 2,042 | 697 |
| also for the first 3 hops | 386, 1,456, 1,832 | 902 |
| for the first 5 | 342, 1,398, 1,953 | 1,604 |
| always | 226, 1,273, 1,457 | 2,628 |

We had expected the first hops to be the cheap gain, and built a limit on hops that followed the load. But a pulled round waits for its slowest node, so a partly direct walk pays most of the frames for little of the time.
The choice is now all or nothing for each attempt. It is direct if the round trip is 8 ms or more, the nodes are under a quarter busy, and the origin has few queries.

**When the network is the limit, pulling loses.** In the load simulation of twelve nodes, an overload of the busiest interface leaves 79 to 86 audits a second of a capacity of 100, and 70 to 78 if nothing goes directly.
We first guessed that the policy took a queue for distance and went direct too often, which was backwards. Going direct when the mean of recent round trips is long then gained nothing on the same two seeds (79 and 85), and was dropped.
With everything direct the figures are 101 and 108, but the simulation then calibrates another capacity, so they do not show that it is faster. The cause is not known.

## The beat

Rounds used to wait for other queries' rounds that were out, and on a fast network small bundles missed a round (`SharedRounds` and `BatchRelay.staysBehind`, last in 6a0bcefc).
Now each large round leaves at the node's next beat, and a beat comes when the last one's packets are paid for, at 4,000 a second. The prototype also waited for the last beat's replies. Each query's round does that for itself, so we left it out.

At 200 audits a second in the same model, the beat changes almost nothing (670 packets an audit against 673 with no budget, and 690 before): only the busiest origin reaches its budget. We have not run the rates for which it was designed.

**A hub wakes in beats too** (`WakeBudget`). A loop with more than 32 sockets is woken at most once a millisecond, after a burst of 500. With 5,000 frames a second on loopback, in three alternate pairs,
wake-ups fell from 17,000 to 4,500, and the loop's CPU for each frame from 23, 17 and 15 µs to 16, 12 and 10. Real machines charge more for waking.

## Frames

`EngineBenchmark`, 400 peers on 12 nodes, no paths, 200 audits of 2,767 rows. A packet is all that one node sends another in a turn.

| | frames an audit | packets | kB |
|---|---|---|---|
| before: all direct | 206 | | 168 |
| pulled; calls to certifiers go directly | 196 | 118 | 132 |
| those calls sealed, and sent with the visits | 165 | 101 | 133 |
| and thin chains pulled too | 160 | 102 | 131 |

So `query.sort-above` went from 16 to 8. Thin chains stay direct, which costs no packets and halves their wait. Most of the frames that remain are steps of loops.

## Faults

A million parts under the standard rules, on 24 peers and six nodes with 2 GiB heaps, which shared four cores of a busy machine. Each line is one run, and every answer was exact.

| | the query: s, MB | the `upstream` form: s, MB |
|---|---|---|
| no fault, warm | 1.2 to 1.6, 42 | |
| no fault, cold | 5.3 to 8.1, 42 | 10.0 to 10.3, 84 |
| some node is paused for 2.5 s in every 3 | 6.0, 45, in 3 attempts | 5.1, 85, in 2 |
| two nodes in use are killed, 0.7 to 1.3 s apart | 3.2, 48, in 3 | 5.5, 94, in 3 |
| the same, 4 s apart | | 9.2, 93, in 3 |

A fault still ends the attempt, so routes, pins and first versions work as they did. We rejected moving single visits to the other copy within an attempt: sites would disagree on the route, and tables would meet two copies of one peer.
The waits before a hedge or a retry now count only the work that would be lost.

## The origin's cost

The floor for a row is about 0.4 µs over both ends: five waits for memory that overlap, the copies, and the cipher. The origin's part of that is two lookups in the set of subgoals, one in the set of rows, and the JSON.

- Adding to both sets in groups of 32, with their loads started first, took them from 0.21 to 0.16 of the sites' time in `EngineBenchmark`, in one pair of profiles.
- **Not built: one set for both.** A subgoal may be answered by the walk and by tables, and a query that gives up its walk must find its rows again, so rows keep a set of their own. That was 2.3% of all CPU for the form, and is most of the origin's memory.
- A form gets a part's own row only if no dossier comes, which the origin knows when the maker answers with nothing, or at the verdict. Those rows were about 3% of the form's CPU in a profile. Rows are also copied once, and replies share a buffer. We did not time these three afterwards.

## What went wrong

- The first large audit on real nodes had three parts' answers under other parts' names. A site listed its queue through the view that the running subgoal still used. That happened only above a fixed size, which no seed of the simulation reached.
  The size now follows `EngineLimits`, and the 35th seed finds the bug. The first test that we wrote for it passed without the fix.
- A verdict at the deadline named peers whose visits were still waiting for the origin's own round. `tools/simulate --walks` found that in 2 of about 1,900 seeds.
- Of nine planted bugs, the simulation missed one at first, since its liar never lied about its own calls.
