# Knowing that a query is over

## The problem

A query spreads through peers that nobody has listed, round loops of 30 and more. "Complete" must be said only when no subquery or
answer is in flight, whatever was delayed, reordered or duplicated. And when it can't be said, the verdict must name who is to blame.

## Options

**Only the last was built. The first two were rejected by argument, and have no figures.**

| option | how | against |
|---|---|---|
| Credit counting | The origin hands out a unit of credit, each message carries a share, and the query is over when all has come back | A duplicate returns its share twice, and the sum reaches one early. Missing credit has no owner, so nobody can be named |
| Dijkstra-Scholten | Every message is acknowledged, a peer's first one last | The acknowledgements unwind the tree of calls, so a loop of 60 hops is walked twice. The origin knows only which of its own children is late |
| **A ledger at the origin** | Each site reports the ids of the messages that it consumed and produced | The origin gets a report for each turn that a site takes |

On hundreds of machines that is many packets, so we now [put them to more use](sorting-office.md).
Forwarded answers go to the origin anyway, and they travel in the report. And the ledger does
three more jobs: it lists the debtors at the deadline, it tells when a [negation](negation.md) may be decided, and it carries the versions.

## Why an empty ledger is enough

Reports race: B may report consuming a message before A reports producing it. Were they applied as they came, the ledger could pass
through empty. So `Ledger` keeps two rules. A site's reports are applied in that site's order, and none is applied before all that it
consumed is known to have been produced. `Outbox` keeps a third: a message is reported as consumed only with or after all that it
produced, and work left over counts as a message to oneself. What has been applied is then always a consistent cut. Sites drop
duplicate ids, and the ledger drops duplicate reports.

## The unit is the node

In the first design each peer had its own messages and reports. But a node may host hundreds of peers, and a lone frame costs
[13 µs against 1 in company](transport.md). So an attempt has one site on each node. Tables, versions and export checks belong to a
peer; frames, ids and reports are shared, and a call between two peers of one node never leaves the worker.

For the same reason, an attempt prefers the copies on nodes of its origin's parity (`Route`). A peer's two nodes are neighbours, so one
of them nearly always qualifies: a query touches half of the nodes, and a hub's load is still split between its copies. Both choices
were argued from the transport's figures. Neither was measured against its alternative.

## No resending, and no heartbeats

The first design kept each message until it was acknowledged, and sent it again after reconnecting. But a crash loses tables as well as
messages, so starting over had to exist in any case. Now it is the only recovery: a lost link ends the attempt, and the next runs at the
same versions by another route. The price is that a blip costs every query that used the link all its work so far. Replaying only the
lost part is not built.

A fault can only hide at one end of an outstanding message, or between them. So when a ledger has stood still for 250 ms, the origin
probes its debtors and their senders, and asks them to probe the links that they have used. While queries move, nothing is sent.
[failure-detection.md](failure-detection.md) has the times.

## What was checked, and what went wrong

The [simulation](simulation.md) watches the network, and fails a seed whose verdict comes while messages are in flight. Of 300 seeds,
257 caught a ledger that settles one message early, 65 one that does not count work left over, and 102 one that applies reports before
their causes.

- A duplicate frame gave a site a turn with nothing to do, and its empty report could outlive the query (a22f254).
- We took an attempt to be a cheap way of asking whether a missing peer was back. One seed sent 18 million frames that way, and 362,000
  once the origin polled that peer's copies instead (37241a9).
- A report carries an id of the site's tables, so that a node that has restarted is noticed. With that check removed, no seed fails: it
  seems only to save time.
