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
| **The callee refuses, and the query starts over with no walk** | Built. The origin remembers that peer for ten minutes, and its later walks have that peer's calls sent directly |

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

## The beat

Rounds used to wait for other queries' rounds that were out, and on a fast network small bundles missed a round (`SharedRounds` and `BatchRelay.staysBehind`, last in 6a0bcefc).
Now each large round leaves at the node's next beat, and a beat comes when the last one's packets are paid for, at 4,000 a second. The prototype also waited for the last beat's replies. Each query's round does that for itself, so we left it out.
